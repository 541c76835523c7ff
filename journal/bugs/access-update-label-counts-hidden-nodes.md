# The label of an update's blank node counted the nodes of hidden graphs

**Found by** an independent test of confinement.

**How it showed.** With 3 and with 17 new nodes in a hidden graph, a study's node had the labels `…_4` and `…_18`.

**Cause.** An update numbered its new nodes through all graphs, as files once did.

**Fix.** Nodes that are in the same set of graphs have a series of numbers to themselves. Whoever sees one node of a series sees all of them.
To go by a node's first graph would still tell the count through a node that two graphs share. The series of such a node does differ from that of either graph: no label can depend on each of two graphs alone.
An update that release 0.4 saved keeps its numbers, both for a retry and for the checks of its draft.

**Test.** `the_labels_that_an_update_gives_in_one_graph_do_not_depend_on_its_other_graphs` in `cli/tests/drafts/blank_nodes.rs`.
