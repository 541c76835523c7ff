# Very many batches filled every node's memory

**How it showed.** `security-catalog-memory`: 30,000 empty batches took a node of 512 MiB to 706 MiB, for good.

**Cause.** The catalog keeps a record of each batch, version and rule set, and nothing counted them.

**Fix.** Each node weighs its catalog (`catalog/weight`), and reasoning lends it that much. When the room of the smallest node is full, which the heartbeats tell, an upload is refused before it is read
(`node/catalog_room`). The state machine decides nothing by it, so any catalog still opens, and withdrawals, purges and restores go on. Rules and rebuilds have some room of their own.

The weight is six times the records' size. At 64 MiB of weight, 17,200 small batches had added 66 MiB to a node, and 2,460 with long records 37 MiB to each of three. With a run and a restart, none peaked above 117 MiB.

**Tests.** `a_full_catalog_refuses_new_batches_and_nothing_else`, those in `catalog/weight`, and `only_what_comes_during_one_attempt_counts_as_growth`.

**Mended later.** `tessera erase` was refused too, since it saves a patch. An admin's patch whose id begins with `erase-` is now taken, up to 100 between purges. The first test above shows it,
with `only_a_few_patches_between_purges_are_taken_for_erasures`. The only warning was one line in a log: there are now two metrics and an alert.

A node that was down had no say, and came back to more than its room (`memory-small-node-was-away`). Now the heartbeats tell each member's room, and every process remembers it until that member is removed.
`a_small_node_that_is_down_limits_the_catalog_until_it_is_removed` shows it. In a copy of the script whose node is small from the start, it comes back to 22 MiB of its 128, where it took 294.

A restart of all nodes at once forgot one that was down. So did one of three voters among five, if one of those then led (`memory-small-node-forgotten`, which now passes). Each node now notes the rooms in a file of its own, `rooms` (`consensus/rooms`). It is only a hint: no other file changes, 0.2 does not read it,
and one that is damaged or another cluster's counts as none. It holds nothing that a purge would erase. Tests: `a_small_node_that_is_down_still_counts_after_a_restart_of_all` and `only_a_sound_note_of_the_same_cluster_counts`.
A leader that had lost its note did not learn what its followers knew. Their replies now name the smallest member, and the first of those tests leaves a note on only one disk.

**Still open.** That script's node comes back with less memory than it had, which nobody can foresee, so it remains as `memory-node-smaller-than-catalog`. It [now refuses to start](node-smaller-than-catalog.md)
if a seed is up. A purge or an erasure is never refused, and each adds records (`memory-records-of-erasures`). No limit on them would be safe: a full catalog
must not keep anybody's data from being erased.
The same can befall a node whose memory was cut, and which is down while one leads that was away at the time: that leader's older note replaces the others'.
Notes bear no age. Taking the least would instead bring back the room of a node that has grown.

**Cost.** A cluster [stops taking batches](../../docs/sizing.md#a-long-history), patches included, where it used to go past `--memory`. Runs have less memory as the catalog grows. Heartbeats have about 7 bytes more for each member, and their replies about 7 in all.
A dead node that was small stops uploads as early as if it were up, until it is removed.
