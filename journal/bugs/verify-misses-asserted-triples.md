# `verify` passed versions whose graphs were wrong

**Shown by** `client-verify-excuses-updates` and `client-verify-ignores-graphs`. It also missed an extra asserted triple of an alias.

**Causes.** A chunk's removals excused its own additions, even those that came after them; so the first chunk of a replacement was not checked either.
Only triples were compared, and not their graphs. And the sample of extra facts was of live triples, whose proofs need only one spelling and no graph.

**Fix.** `proof/audit/graphs` hashes quads, and only a later removal excuses an addition. A sum of hashes shows that just the triples of the quads are marked as asserted.
A second sample is of the quads as they were written, with one from each of as many graphs. The batches are replayed for those, graph by graph.

**Tests.** In `proof/tests/audit/graphs`: `a_triple_may_be_missing_only_if_a_later_chunk_takes_it_from_its_graph`, `a_triple_must_be_in_the_graph_that_its_chunk_names`,
`the_sample_has_what_the_graphs_hold_as_it_was_written`, and `the_closure_of_a_history_passes_and_that_of_the_night_before_fails` on random histories.

**A bug of that fix.** The replay held, on one node, each mention of a sampled triple in any graph. With one triple in 4 million graphs, a node with 512 MiB took 1.5 GB.
The leaves of proofs were traced in the same way once any batch was no plain addition. Now each leaf joins the sample with one of its graphs, and only the sample's graphs
are replayed. The test is `a_triple_of_many_graphs_is_replayed_only_for_those_of_the_sample`. A leaf is not traced if that graph's name has over 16 KiB.

**Cost.** An audit reads the quads too, and every chunk that has a sampled triple. Its findings have two more fields on the wire. Extra facts are still found by sample.
