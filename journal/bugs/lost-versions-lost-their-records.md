# Lost versions did not get their records back

**Found by** an independent test of backups.

**How it showed.** `restore-of-lost-history-drops-version-records`: after a plain rollback and a restore from the archive, a version's record was a 410, "not in the backup".

**Cause.** A restore of lost history put all lost batches into its own version, and ignored the backup's.

**Fix.** `catalog/lost_versions` takes them if the cluster has done nothing since. After a real fork they stay a 410: a record lists only what is new since the one before, which there is another side's.

**Test.** `a_cluster_that_has_done_nothing_since_gets_the_records_of_lost_versions_back` in `drafts/restores.rs`.
