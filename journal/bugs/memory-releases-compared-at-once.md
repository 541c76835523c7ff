# Releases that came together took a node past its memory

**Found by** a review of 0.6. 48 sources at once took a node of 1 GiB to nearly all of it.

**Cause.** Nothing made a comparison wait, all staged files grew side by side, and each of the pool's threads kept its heap.

**Fix.** All three are bounded, and the peak is 412 MiB. See [room-for-releases.md](../room-for-releases.md).

**Test.** `a_node_compares_only_as_many_releases_at_once_as_its_memory_holds` in `crates/cli/tests/drafts/staged.rs` shows the waiting. No test in the repository measures the peak.
