# The next patient in an erased person's bed was left out

**Found by** a review of 0.6.

**How it showed.** Each dump lost whoever lay in that bed.

**Cause.** A row of a functional property that points to a node was a lasting key.

**Fix.** Such a row counts only beside the same link to a known node. See [whose a node is](../whose-a-node-is.md).

**Test.** `the_next_patient_in_a_bed_is_somebody_else` in `cli/tests/runs/erase_unsettled.rs`.
