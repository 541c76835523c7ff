# The label of an update's blank node counted the nodes of hidden graphs

**Found by** an independent test of confinement.

**How it showed.** With 3 and with 17 new nodes in a hidden graph, a study's node had the labels `…_4` and `…_18`.

**Cause.** An update numbered its new nodes through all graphs, as files once did.

**Fix.** As in a file, a node's label comes from the label in the text, and nodes without one are numbered in each graph apart. Only a node with a label can be in two graphs.

Our first fix gave a series of numbers to each set of graphs. An independent test showed that this is worse: the labels of a study's visits then sorted the donors by the hidden graph of their diagnosis.
To go by a node's first graph would tell that graph's count. If a template puts a node into several graphs, its number still counts the solutions, since no label can depend on each of two graphs alone.
An update that release 0.4 saved keeps its numbers, both for a retry and for the checks of its draft.

**Test.** `the_labels_that_an_update_gives_in_one_graph_do_not_depend_on_its_other_graphs` in `cli/tests/drafts/blank_nodes.rs`.
