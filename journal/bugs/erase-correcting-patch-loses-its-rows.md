# The patch that gave a test to its real patient lost that patient's rows

**Found by** a review of 0.6.

**How it showed.** They were left out as erased, and a source of patches never sends them again.

**Cause.** A patch was sifted by the lesson that it took back.

**Fix.** A blocked record that somebody else's path leads to refuses the write, until its block is lifted. See [whose a node is](../whose-a-node-is.md).

**Test.** `a_record_that_is_given_to_another_stops_the_release_until_its_block_is_lifted` in `cli/tests/runs/erase_unsettled.rs`. The script was adapted to allow the refusal, with the same check.
