# Old disks could not take back a fold and a purge

**Found by** a review of 0.6.

**How it showed.** The restore was refused without a fork, and `--accept-data-loss` brought an erased person back.

**Cause.** Any purge of the cluster's counted as one that the backup had missed.

**Fix.** Only a purge whose version the backup lacks counts. See [What a restore may do to a source](../restoring-sources.md).

**Test.** `an_old_disk_takes_back_lost_folds_and_purges` in `cli/tests/backup/folds.rs`.
