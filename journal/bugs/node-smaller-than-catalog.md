# A node that was too small for the catalog went past its memory

**Found by** our own test of [the limit on records](catalog-memory.md): `memory-node-smaller-than-catalog`.

**Cause.** Only the members' earlier memory limited the waiting batches. A node that came with less took the catalog all the same.

**Fix.** Before it loads anything, a node asks its seeds what the records take. If it has less room than that, and less than every member, it ends with an error that says what to do. A restart with the same memory is never refused.

**Test.** `a_node_with_no_room_for_the_waiting_batches_refuses_to_start`.

**Cost.** The cluster lacks that node's vote and copies. A start takes up to a second longer if the seeds hang. There is a new call between nodes.

**Left.** With no seed up, the node starts as before, and the script is cut down to that. To refuse by its own files could lock it out for good: they may list batches that have been published since.

**What it caused.** The check has no slack, so [a few KiB less](../../known_issues/memory-slightly-smaller-node-refuses-to-start.py) are refused too. It stays, since the error says what to do, and the old bug could end a node.
