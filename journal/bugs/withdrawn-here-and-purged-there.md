# A restore emptied a graph that both sides had filled

**Found by** the review of 0.4, and in reverse by an independent test of backups.

**How it showed.** `restore-of-withdrawal-empties-graph` and `restore-of-lost-purge-empties-rolled-back-graph`: one side of a fork withdrew a release, and the other purged what that had replaced. The restore did both.

**Cause.** Only lost batches were held against purges, and not withdrawals.

**Fix.** The restore is refused, in either direction, also within a draft and in a new cluster. `--accept-data-loss` keeps a live batch as the cluster has it.

**Tests.** In `drafts/restores.rs`: `a_release_that_one_side_has_withdrawn_and_the_other_purged_takes_a_decision`.
