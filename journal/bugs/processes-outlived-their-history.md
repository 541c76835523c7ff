# A process went over to another history, and kept what it had in memory

**Showed as** `consensus-stale-cache-after-fork` (answers from the lost side's version of the same number), `consensus-runs-hang-after-fork` (it waited for
an attempt with a higher id than its last), and `consensus-node-number-changes` (it did not join again, and in 0.2 kept its old number).

**Cause.** Caches and tasks take versions, ids and the node's number to hold for the life of the process. A node that ran through a recovery took in the new group's catalog, whatever that lacked.

**Fix** (`consensus/afresh`). A catalog of another group is taken in only if it has applied the latest proposals of the node's copy, in that order and with the same
outcomes (`Replica::continues`). Otherwise the node stops serving, completes its history file, and runs its command line again in the same process id. That clears every cache, known or not.
A node that an operator's override does not know does the same. If the later group is not an operator's, the node still waits, since that group may be the one from old disks.

Such a node may join an only voter again although it is no seed. An old disk of that voter would not know of it, so an only voter now also waits for the nodes that only the other members' logs list.
At first that lost an acknowledged batch if those members had come back with empty disks, as is likely after an override: the voter's old disk took their silence about the node for proof.
Now it waits for their own disks. And a node that knew only voters on that machine, or one that has since been removed, must be a seed, as before.

The new process waits for the children of the old one, which stayed as zombies. On a full disk a restarted voter cannot vote, and so is rightly not ready;
it said that it waited for the leader, and now names its disk (`a_voter_with_a_full_disk_does_not_keep_…`).

**Tests.** `storage/afresh.rs`, `a_replica_continues_only_…`, both `the_only_voter_of_an_override_…`, and `a_node_that_only_removed_voters_know_of_…`.

**Cost.** The requests under way on that node are broken off. A node that sleeps through a recovery and 4,096 proposals starts afresh needlessly. One field more in a call.
If the only voter of an override is restarted before a second machine has got a vote, and meets a replaced disk there, the override must be repeated.

**No bug.** That a node waits for a restart if a later group that no operator founded does not know it. One of the two sides has gone on from several old disks, and the node cannot tell which.
It says so, and tells that group what it lacks. Starting afresh by itself could give up the side that has the newer batches.
