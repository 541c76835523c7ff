# A repeat brought back a withdrawn release

**Found by** a review of 0.6.

**How it showed.** A client repeated its uploads and its withdrawal after a restore.

**Cause.** The file got the next free id, and the withdrawal named the old one.

**Fix.** See [Repeats after a restore](../repeats-after-a-restore.md).

**Test.** `a_file_that_the_restore_had_is_applied_anew_only_on_request` in `cli/tests/backup/replays.rs`.
