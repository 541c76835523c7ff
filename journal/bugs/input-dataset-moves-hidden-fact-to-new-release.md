# A consent passed from one release's blank node to the next

**Found by** the review of 0.4.

**How it showed.** `input-dataset-moves-hidden-fact-to-new-release`: a private graph's facts about Monday's sample held of Tuesday's, once a dataset had the graph of the samples.

**Cause.** A replacement ignored graphs outside the dataset when it asked whether a node was shared, so that no label would tell of them.

**Fix.** A graph of a dataset keeps no labels, unless the dataset has all graphs. Of no joined nodes, no leak and a small diff, only two can be had:

| option | why not |
|---|---|
| Count hidden graphs too | A reader of the dataset learns which anonymous samples a hidden graph speaks of. |
| Keep only structures of OWL's vocabulary | It is the same choice again for a note on an axiom. |
| Give the hidden graph's triples a new node | It changes a graph that the sender may not write, and the batch that sent them could no longer be withdrawn. |

None of those was built.

**Test.** `a_graph_outside_a_dataset_speaks_only_of_the_release_that_it_was_about` in `cli/tests/drafts/blank_nodes.rs`. The twins' test of a replacement now expects new labels.

**Cost.** Each release of such a graph deletes and adds all its triples with blank nodes. The gate has to [pair those nodes](drafts-gate-refuses-old-violation-in-datasets-graph.md) itself.
