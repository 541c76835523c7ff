# A backup never ended beside a frequent source

**Found by** a review of 0.6.

**How it showed.** The command fetched everything again after each fold.

**Cause.** Only the last complete backup counted as copied, and the releases came late in each try.

**Fix.** See [How a backup ends](../holding-chunks-for-backups.md).

**Test.** `a_backup_that_begins_again_fetches_nothing_twice` in `cli/tests/backup/folds.rs`.
