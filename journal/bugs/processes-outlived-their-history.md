# A process went over to another history, and kept what it had in memory

**Showed as** `consensus-stale-cache-after-fork` (answers from the lost side's version of the same number), `consensus-runs-hang-after-fork` (it waited for
an attempt with a higher id than its last), and `consensus-node-number-changes` (it did not join again, and in 0.2 kept its old number).

**Cause.** Caches and tasks take versions, ids and the node's number to hold for the life of the process. A node that ran through a recovery took in the new group's catalog, whatever that lacked.

**Fix** (`consensus/afresh`). A catalog of another group is taken in only if it has applied the latest proposals of the node's copy, in that order and with the same
outcomes (`Replica::continues`). Otherwise the node stops serving, completes its history file, and runs its command line again in the same process id. That clears every cache, known or not.
A node that an operator's override does not know does the same. If the later group is not an operator's, the node still waits, since that group may be the one from old disks.

Such a node may join an only voter again although it is no seed. An old disk of that voter would not know of it, so an only voter now also waits for the nodes that only the other members' logs list.

**Tests.** `storage/afresh.rs`, `a_replica_continues_only_…`, and `the_only_voter_of_an_override_waits_for_nodes_that_may_have_joined_it_again`.

**Cost.** The requests under way on that node are broken off. A node that sleeps through a recovery and 4,096 proposals starts afresh needlessly. One field more in a call.
