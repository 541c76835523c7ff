# A node that was too small for the catalog went past its memory

**Found by** our own test of [the limit on records](catalog-memory.md): `memory-node-smaller-than-catalog`.

**Cause.** Only the members' earlier memory limited the waiting batches. A node that came with less took the catalog all the same.

**First fix.** A node asked its seeds what the records take, and refused to start if it had less room than that, and less than every member. An independent test showed that 4 KiB less than before were refused too. And if no seed answered within a second, the node started unchecked.

**Fix.** The catalog itself refuses such a node's `Join`, and the process ends with an error that says what to do (`catalog/weight`). No timing is involved. A node whose room is within an eighth of the smallest member's is let in, and reasoning lends it the difference.

A node loads its own copy before it joins. So while the records take over 32 MiB, it notes that in the file `weight`, and a start with too little memory ends before anything is loaded.
We had feared that such a note could lock a node out for good. It does not: a seed that is ready overrules it, and so does the former `--memory`.

**Tests.** `a_node_with_no_room_for_the_waiting_batches_refuses_to_start`, `a_node_that_is_too_small_refuses_to_start_though_no_seed_answers` and `a_full_catalog_keeps_no_node_out_that_has_slightly_less_memory_than_before`.

**Cost.** The cluster lacks that node's vote and copies. If all nodes are too small it stays down, where it used to go past `--memory`. An empty disk at a member's address may be sent the catalog in the moment before it is refused.
