# A backup could not refill a collected release

**Found by** a review of 0.6.

**How it showed.** The restore ended with 409.

**Cause.** It sent all the rows that the backup had, and the cluster wanted none.

**Fix.** It sends none, whichever backup it is given. The cluster writes the chunk that clears the graph.

**Test.** `a_tag_after_a_purge_is_verified_after_a_fold_and_any_backup_refills_a_collected_release` in `cli/tests/backup/folds.rs`.
