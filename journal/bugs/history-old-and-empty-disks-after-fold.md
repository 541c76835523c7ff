# Old and empty disks waited for a folded release

**Found by** a review of 0.6.

**How it showed.** The restore's run waited for rows that no version needed.

**Cause.** The cluster kept its own unfolded records.

**Fix.** A rollback takes the backup's folds. See [What a restore may do to a source](../restoring-sources.md).

**Test.** `an_old_disk_takes_back_lost_folds_and_purges` in `cli/tests/backup/folds.rs`.
