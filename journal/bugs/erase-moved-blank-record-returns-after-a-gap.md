# A record that was moved to an erased person returned after a gap

**Found by** an independent test of the fixes of erasure. 0.6 has it too. 16594d52 had mended it, and db5811e6 brought it back.

**How it showed.** A curator gave a blank test to Ben. One dump lacked it, and Ben was purged meanwhile. The next dump brought it back under its old label, linked to nobody.

**Cause.** Rows with an erased label were spared so that a purge could remember their structure whole. But a purge remembers only what the head has, and the head had lost this one.

**Fix.** They are spared only while the head still has their labels, which the comparison knows.

**Test.** `a_record_that_was_moved_to_the_person_stays_out_after_a_gap` in `cli/tests/runs/erase_since.rs`.
