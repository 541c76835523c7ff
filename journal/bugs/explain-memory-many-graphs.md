# `explain` and `erase` took memory for every graph that a triple had ever been in

**Shown by** a triple that was added to 3 million graphs, and deleted from all but one. On a node with `--memory 512MiB`, `explain` took
1.2 GB, and the list of what `erase` would delete 1 GB. While millions of graphs hold the triple, both were refused already.

**Cause.** To name the batches, one node held every operation of every chunk on the triple, in any graph.

**Fix.** `explain` replays only the graphs that hold a leaf now, and waits for room among the large proofs before it does so. `erase` asks
each chunk only for its first addition. A chunk that repeats itself gives only what it comes to, also for `verify`. Both now take 105 MB.

**Tests.** `the_graphs_that_a_triple_has_left_take_no_memory_when_its_batches_are_sought`,
`many_proofs_with_many_graphs_take_turns` and `a_chunk_that_repeats_itself_is_replayed_as_what_it_comes_to`.

**Cost.** The names of the graphs are sent to the nodes that read the chunks. A proof with over about 2,000 named graphs at its leaves counts as
large, so it may get 503 while others are under way.
