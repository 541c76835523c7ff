# A confined source brought an erased person's new result

**Found by** a review of 0.6.

**How it showed.** Its next patch was published without a word.

**Cause.** A confined sender's findings were stored without marks.

**Fix.** They hold in the graphs that the sender may write. See [whose a node is](../whose-a-node-is.md).

**Test.** `what_a_confined_source_shows_holds_in_its_own_graphs_until_an_erasure_is_repeated` in `cli/tests/runs/erase_unsettled.rs`.
