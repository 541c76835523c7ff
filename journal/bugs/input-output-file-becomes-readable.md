# `-o` made a private file readable by all

**How it showed.** `input-output-file-becomes-readable`. By reading: the file was also renamed without a sync.

**Cause.** The new file took its mode from the umask.

**Fix.** It begins private, and takes the old file's group, access list, mode and owner. If the group or the list cannot be kept, only the owner has access. It is synced before the rename, and its folder after.

**Test.** `a_file_that_is_replaced_keeps_its_permissions` in `cli/tests/bad_input.rs`. The syncs have no test.

**Cost.** `-o FILE` returns only once the file is on the disk.
