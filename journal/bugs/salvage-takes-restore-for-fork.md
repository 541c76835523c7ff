# Salvage took a restore for a fork

**How it showed.** `storage-salvage-takes-restore-for-fork`: with a dead node's directory among the others, salvage dropped batches whose chunks were all there.

**Cause.** A restore into an empty cluster replaces the record of version 0, and two records of one version meant a fork.

**Fix.** Of version 0, the latest record counts.

**Test.** `places::a_cluster_that_began_with_a_restore_is_not_salvaged_as_one_that_has_forked`.
