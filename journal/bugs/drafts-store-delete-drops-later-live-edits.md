# A draft's `DELETE /store` deleted later live edits

**Found by** an independent test of the fixes to drafts.

**How it showed.** `drafts-store-delete-drops-later-live-edits`: it was published where the same `DROP GRAPH` got 409.

**Cause.** [That check](drafts-move-deletes-later-live-edits.md) was made only for SPARQL.

**Fix.** The graph store marks its deletions alike.

**Test.** `deleting_a_graph_of_the_store_takes_no_later_live_edit_with_it` in `cli/tests/drafts/updates.rs`.
