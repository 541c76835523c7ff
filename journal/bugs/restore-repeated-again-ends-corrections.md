# A repeated `--again` ended later corrections

**Found by** a review of 0.6.

**How it showed.** After a restore both the release and the correction were repeated, and only the release took effect.

**Cause.** `--again` takes the next free id each time.

**Fix.** See [Repeats after a restore](../repeats-after-a-restore.md). Each error and runbook that advises `--again` for a release now says that it ends the corrections.

**Test.** `a_file_that_the_restore_had_is_applied_anew_only_on_request` in `cli/tests/backup/replays.rs`.
