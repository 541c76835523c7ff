# A correction during the night lost its structure

**Found by** a review of 0.6.

**How it showed.** An address was corrected while a release that lacked it waited in its draft, and came back wrong.

**Cause.** The comparison read the edits once, before that one was made.

**Fix.** An edit remembers its structure when it is saved. See [what is noted for corrections](../notes-for-corrections.md).

**Test.** `a_correction_holds_however_its_structure_has_left_the_head` in `crates/cli/tests/drafts/remembering.rs`.
