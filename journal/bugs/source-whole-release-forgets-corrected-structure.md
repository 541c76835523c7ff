# A whole release forgot a corrected structure

**Found by** a review of 0.6.

**How it showed.** After a DROP of another graph of the source, a gap brought the wrong zip back.

**Cause.** A release that was saved whole did not search the head for edited structures.

**Fix.** An edit remembers its structure when it is saved. See [what is noted for corrections](../notes-for-corrections.md).

**Test.** `a_correction_holds_however_its_structure_has_left_the_head` in `crates/cli/tests/drafts/remembering.rs`. It covers the cause, by other ways out of the head.
