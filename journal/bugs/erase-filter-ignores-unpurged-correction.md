# The filter followed links that a curator had deleted

**Found by** a review of 0.6.

**How it showed.** After `erase --no-purge`, the next dump lost another patient.

**Cause.** It knew only the masks that a purge had hashed.

**Fix.** The rows that are judged first pass the unpurged corrections. See [whose a node is](../whose-a-node-is.md).

**Test.** `a_link_that_a_curator_has_deleted_shows_nothing_before_the_purge_either` in `cli/tests/runs/erase_unsettled.rs`.
