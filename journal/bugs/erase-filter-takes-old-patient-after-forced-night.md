# The night after a forced one took a long-standing patient

**Found by** an independent test of [the new filter](../whose-a-node-is.md).

**How it showed.** His rows were deleted and blocked, unattended.

**Cause.** A head that had let unsettled nodes in did not count as having any node, so that a later answer could still take those. That was a guess.

**Fix.** The exception is gone. Such nodes are erased by name.

**Test.** `it_does_not_say_erased_while_a_record_names_a_graph_or_a_release_has_cut_one_loose` in `cli/tests/runs/erase_records.rs`.
