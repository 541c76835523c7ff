# New content was saved under the id of the old

**How it showed.** `input-file-replaced-while-waiting`: a file was replaced while `ingest` waited for the cluster. From then on the old file was "already saved", and was not.

**Cause.** The file was opened anew for its imports, for its id and for sending, and nothing compared the readings.

**Fix.** The file's inode, size and times are noted before the first reading, and checked at the end of hashing and of each try at sending. If they differ, the upload is broken off.

**Test.** `a_file_that_changes_under_the_command_is_not_saved` in `cli/tests/storage/ingest.rs`.

**Cost.** A `touch` or `chmod` during the command also makes it fail, with the advice to run it again.
