# A release in a draft shared blank nodes with an archived one

**Found by** the review of 0.4.

**How it showed.** `drafts-replacement-shares-blank-nodes-with-other-graph`: the closure had one measurement where two files had brought one each.

**Cause.** The labels are chosen when the batch enters the draft, but its place in the order is that of the publication.

**Fix.** Publishing reads the live patches and updates since the draft began, each once. It is a 409 if one has put such a node into another graph. To label the batch anew would change the closure that was reviewed, and cut off the draft's later updates of those nodes.

**Test.** `a_release_in_a_draft_is_not_published_with_nodes_that_another_graph_has_got_since` in `cli/tests/drafts/blank_nodes.rs`.

**Cost.** One more field of a draft. A draft from 0.4 or from a backup lacks it, and has all patches read.
