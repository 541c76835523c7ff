# A record stayed if the steps of its path lay in two drafts

**Found by** a review of 0.6.

**How it showed.** Both were published after `erased`.

**Cause.** Waypoints went from place to place only as hashes.

**Fix.** They go as text. See [one set through all places](../one-set-through-all-places.md).

**Test.** `cli/tests/runs/erase_hospitals.rs`, with drafts.
