# A repeated release undid later patches

**Found by** a review of 0.6.

**How it showed.** After a restore the release took effect again, and its patches were refused.

**Cause.** A release without an id is the head whenever it comes.

**Fix.** See [Repeats after a restore](../repeats-after-a-restore.md).

**Test.** `a_file_that_the_restore_had_is_applied_anew_only_on_request` in `cli/tests/backup/replays.rs`.
