# A draft's `DROP` was refused for a batch of other graphs

**Found by** an independent test of the fixes to drafts.

**How it showed.** `drafts-drop-refused-for-batch-of-other-graphs`: a live batch of 150 graphs gave 409.

**Cause.** [The new check](drafts-move-deletes-later-live-edits.md) trusted the batch's record, which has only the common starts of many graphs.

**Fix.** Unless the record names the graph, the chunks decide.

**Test.** `deleting_a_graph_of_the_store_takes_no_later_live_edit_with_it` in `cli/tests/drafts/updates.rs`.
