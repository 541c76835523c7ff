# `-o` made a private file readable by all

**How it showed.** `input-output-file-becomes-readable`. By reading: the file was also renamed without a sync.

**Cause.** The new file took its mode from the umask.

**Fix.** It begins private, and takes the old file's group, access list, mode and owner. If the group or the list cannot be kept, only the owner has access. It is synced before the rename, and its folder after.

**Tests.** `a_file_that_is_replaced_keeps_its_permissions` and `a_file_is_synced_before_it_gets_its_name_and_its_folder_after` in `cli/tests/bad_input.rs`.

**Cost.** `-o FILE` returns only once the file is on the disk.
