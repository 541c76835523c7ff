# A dump lost the address that other patients shared with an erased one

**Found by** a review of 0.6.

**How it showed.** The care home's rows went, unasked, and edits about it got 400.

**Cause.** Whatever a path ended at was a record.

**Fix.** A record that somebody else's path leads to, in the release or in the latest version, refuses the release until it is kept. See [whose a node is](../whose-a-node-is.md).

**Test.** `a_record_that_others_share_stops_the_release_until_it_is_kept` in `cli/tests/runs/erase_unsettled.rs`. The script was adapted to allow the refusal, with the same check.
