# A record whose block was lifted stayed a waypoint

**Found by** a review of 0.6.

**How it showed.** Its results were left out for good.

**Cause.** `--undo` hashed only the term itself.

**Fix.** It lifts the term's waypoints too. See [whose a node is](../whose-a-node-is.md).

**Test.** `a_record_that_is_given_to_another_stops_the_release_until_its_block_is_lifted` in `cli/tests/runs/erase_unsettled.rs`.
