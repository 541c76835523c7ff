# Salvage took a restore for a fork

**How it showed.** `storage-salvage-takes-restore-for-fork`: with a dead node's directory among the others, salvage dropped batches whose chunks were all there.

**Cause.** A restore into an empty cluster replaces the record of version 0, and two records of one version meant a fork.

**Fix.** Of version 0, the latest record counts.

**Test.** `places::a_cluster_that_began_with_a_restore_is_not_salvaged_as_one_that_has_forked`.

## Found on the way
A salvage from a node that was just rejoining now and then dropped a batch that both sides had purged. Its `history` knew of the cluster's group and
`history.copy` not yet, and the two were read as one file, whose last record said which side had gone on. Each now speaks for itself.
Test: `forks::a_disk_is_salvaged_although_only_one_of_its_history_files_knows_of_the_cluster`.
