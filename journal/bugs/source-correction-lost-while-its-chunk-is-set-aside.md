# A correction was lost while its chunk was set aside

**Found by** a review of 0.6.

**How it showed.** Three seconds of read errors during a release that lacked the structure undid it for good.

**Cause.** The comparison passed over edits that were lost just then.

**Fix.** An edit remembers its structure when it is saved. See [what is noted for corrections](../notes-for-corrections.md).

**Test.** `a_correction_holds_however_its_structure_has_left_the_head` in `crates/cli/tests/drafts/remembering.rs`. It covers the cause, by other ways out of the head.
