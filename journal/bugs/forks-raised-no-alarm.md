# Nodes met with different histories, and no alarm was raised

**Showed as** `consensus-disks-of-two-voters` (two groups served side by side for good), `consensus-witness-of-later-epoch`, `consensus-removed-witness`,
and `consensus-lone-purge-undone` (the report left out a purge).

**Cause.** A node compared its history only after joining. The one exception was a group of a single voter, with a report of its own that knew of no purges.

**Fix** (`consensus/history/report`). A node that meets a leader of its cluster and cannot join fetches that catalog, makes the usual comparison, and reports there. That is a leader of an earlier
epoch that proves a live quorum, one of a later epoch that has never heard of the node, or one that refuses it. If the node's own group has no leader, or does not know the earlier one's, the node
also stops serving until it is restarted. In the second case it tells the rest of its group. Otherwise the earlier group's nodes come over when they are called, and report as before.

**Tests.** `consensus/tests/cluster/forks.rs`, and `a_paused_node_that_has_followed_a_later_group_raises_the_alarm_over_a_purge` in `storage/lost_history.rs`.

**Cost.** A node that is turned away is sent the catalog once. One that has given way needs a restart.
