# The gate refused every release of a dataset's graph

**Found by** an independent test of the fixes to drafts.

**How it showed.** `drafts-gate-refuses-old-violation-in-datasets-graph`: a measurement that had always lacked its unit stopped each night.

**Cause.** [A fix](input-dataset-moves-hidden-fact-to-new-release.md) gave such a graph new blank nodes with each release, and the gate compared labels. We had foreseen that, and wrongly taken it for a bearable cost.

**Fix.** A blank node that the earlier version lacks is compared as its twin: the node that had its place in an equal structure of that graph, and is gone. They are paired one to one, as a replacement pairs them, but no label changes. So the gate also passes a release that comes by `COPY`.

**Test.** `the_fault_of_a_blank_node_stays_old_under_a_new_label` in `cli/tests/drafts/gate.rs`.

**Cost.** If a new blank node is at fault, its graph's structures are read from both versions. If they do not fit a query's memory, the fault counts as new.
