# A restore could not go on without its backup

**How it showed.** `storage-lost-restore-cannot-go-on`: the salvaged backup was lost half way, a new salvage was refused for its name, and
the cluster answered 503 for good.

**Cause.** A restore that had begun was recognised only by the backup's name.

**Fix.** Another backup may go on if it has no batch or withdrawal that the cluster lacks, and has each awaited batch as purged as its record says.
With `--accept-data-loss`, lost batches that it lacks are given up. The cluster's own never are.

**Test.** `a_restore_goes_on_from_another_backup_that_has_what_it_awaits` in `catalog/tests/lost.rs`.
