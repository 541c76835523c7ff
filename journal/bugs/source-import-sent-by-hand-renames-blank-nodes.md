# An import that was sent by hand lost its corrections

**Found by** a review of 0.6.

**How it showed.** Its unchanged restrictions got new labels.

**Cause.** Such a release was stored without a comparison, and yet kept the edits.

**Fix.** An edit remembers its structure when it is saved. A release of a source with such a memory always goes through the comparison, even without a head to compare with. See [what is noted for corrections](../notes-for-corrections.md).

**Test.** `a_correction_holds_however_its_structure_has_left_the_head` in `crates/cli/tests/drafts/remembering.rs`. It covers the cause, by other ways out of the head.
