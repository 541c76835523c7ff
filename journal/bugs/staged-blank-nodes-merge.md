# Blank nodes of two releases became one

The fix below has since been [replaced](../keeping-blank-nodes.md).

**How it showed.** `input-staged-blank-nodes-merge`: a file was put into a graph and moved on, and the next file's node of the same shape was the same node.

**Cause.** A replacement labels its nodes by their structure and graph alone, although a label may have been carried into another graph.

**Fix.** Such a label now shows which of 64 groups its graph is in. The record of any other batch notes the groups of the nodes that it adds triples about.
A replacement salts its labels with the id of the last batch that noted its group, so it reads no data and needs no version. Relabelling at the `MOVE` was no option: `INSERT ... WHERE` must keep a node.
The two may also miss each other: a `MOVE` reads a version without a replacement that is saved before it, or is saved after the replacement has chosen its labels. So each says which batches it knew of,
and the catalog refuses the later one. The update then publishes what waits and is evaluated again. The replacement writes its blank nodes anew, with labels of its own batch.

**Tests.** `a_blank_node_that_has_left_its_graph_is_not_given_to_the_next_release`, `an_update_does_not_share_a_blank_node_with_a_release_that_it_has_missed` and
`a_release_that_a_move_overtakes_gets_blank_nodes_of_its_own` in `cli/tests/sparql/as_sent.rs`.

**Cost.** The next replacement of the graph, and of one in 64 others, deletes and adds all its triples with blank nodes. So does each graph's first after the upgrade.
An update that has missed such a replacement waits for a run even with `wait=false`, and is a 503 if that happens 20 times in a row.
That does happen while a client replaces the graph without a pause and with `wait=false`: at 23 replacements a second, 3 of 5 such updates got it, and at 4 a second none of 74.
Nothing is saved then, and a retry succeeds once the replacements pause. To let the update win, the catalog would have to keep a claim for it, end that if its node dies, and meanwhile have
every replacement relabel. That is more risk than this 503 is worth.
A batch's record has a new part, `Traces`. Records without it are stored as in 0.2, but 0.2 cannot read the others.
