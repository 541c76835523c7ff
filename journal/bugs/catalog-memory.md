# Very many batches filled every node's memory

**How it showed.** `security-catalog-memory`: 30,000 empty batches took a node of 512 MiB to 706 MiB, for good.

**Cause.** The catalog keeps a record of each batch, version and rule set, and nothing counted them.

**Fix.** Each node weighs its catalog (`catalog/weight`), and reasoning lends it that much. When the room of the smallest node is full, which the heartbeats tell, an upload is refused before it is read
(`node/catalog_room`). The state machine decides nothing by it, so any catalog still opens, and withdrawals, purges and restores go on. Rules and rebuilds have some room of their own.

The weight is six times the records' size. At 64 MiB of weight, 17,200 small batches had added 66 MiB to a node, and 2,460 with long records 37 MiB to each of three. With a run and a restart, none peaked above 117 MiB.

**Tests.** `a_full_catalog_refuses_new_batches_and_nothing_else`, those in `catalog/weight`, and `only_what_comes_during_one_attempt_counts_as_growth`.

**Mended later.** `tessera erase` was refused too, since it saves a patch. An admin's patch whose id begins with `erase-` is now taken, up to 100 between purges. The first test above shows it,
with `only_a_few_patches_between_purges_are_taken_for_erasures`. The only warning was one line in a log: there are now two metrics and an alert.

**Cost.** A cluster [stops taking batches](../../docs/operations.md#a-full-catalog), patches included, where it used to go past `--memory`. Runs have less memory as the catalog grows. Heartbeats have a field more.
A node that is down has no say, and may come back to more than its room (`memory-small-node-was-away`). With a say, a dead node would stop uploads. A purge is never refused, and each adds the record of a version.
