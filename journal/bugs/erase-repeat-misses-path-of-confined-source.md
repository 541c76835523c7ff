# A repeated erasure missed the results of a visit that a confined source had shown

**Found by** a review of 0.6.

**How it showed.** It said "erased", and left them.

**Cause.** A confined sender's waypoints were not recorded.

**Fix.** They are, with that sender's scope. See [whose a node is](../whose-a-node-is.md).

**Test.** `what_a_confined_source_shows_holds_in_its_own_graphs_until_an_erasure_is_repeated` in `cli/tests/runs/erase_unsettled.rs`.
