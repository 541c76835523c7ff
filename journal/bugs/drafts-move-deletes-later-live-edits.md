# A draft's `MOVE`, `COPY` or `DROP` deleted later live edits

**Found by** the review of 0.4.

**How it showed.** `drafts-move-deletes-later-live-edits`: an acknowledged triple was gone after a publication whose diff had not shown it.

**Cause.** Clearing a graph counted as one row, whatever the graph held. A plain `DROP GRAPH` was not checked at all.

**Fix.** 409 if a live batch with rows for that graph has been saved or withdrawn since. See [Trying a draft's update again](../trying-updates-again.md).

**Test.** `an_update_that_empties_a_graph_takes_no_later_live_edit_with_it` in `cli/tests/drafts/updates.rs`.
