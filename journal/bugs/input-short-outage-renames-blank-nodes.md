# A short outage gave a release new blank nodes

**Found by** the review of 0.4.

**How it showed.** `input-short-outage-renames-blank-nodes`: while two of five nodes were down, a replacement was saved with all its axioms changed.

**Cause.** Any error in reading the graph was taken for an empty graph.

**Fix.** It is a 503, unless memory is short or the data is lost, which no retry mends.

**Test.** `a_release_that_cannot_read_its_graph_for_now_is_not_saved_with_new_nodes` in `cli/tests/drafts/blank_nodes.rs`.

**Cost.** Such a replacement waits for the nodes.
