# Two jobs with one staging graph refused each other

**Found by** an independent test of [the lending of labels](drafts-replacement-renames-blank-nodes.md).

**How it showed.** Each job loaded an ontology into the staging graph in its own draft, and moved it to its own graph. The second publication got 409.

**Cause.** The second file was taken for the next release of the first, and borrowed the node of an axiom that both had. The refusal then rightly kept that node out of two graphs.

**Fix.** Nothing is lent in a graph that an update on record has copied from. Before the first such update, nothing tells a staging graph from any other.
So a `MOVE` from a graph that another draft replaces gives the target new nodes, where it cannot keep the target's own. The draft notes that choice, so the update has the same rows when it is tried again.

To lend nothing at all would be simpler, but brings the earlier bug back.

**Test.** `jobs_that_share_a_staging_graph_are_all_published_with_nodes_of_their_own` in `cli/tests/drafts/blank_nodes.rs`.

**Cost.** To rename a graph whose next release waits in a draft changes its blank nodes. That draft used to be refused.

**What is left.** If two jobs overlap on a staging graph that no open record has copied from, and use `COPY` or `ADD`, the second still gets 409. A copy must share its source's nodes. Sending the file again mends it.
