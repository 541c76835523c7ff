# A withdrawn release lost the correction of a structure

**Found by** a review of 0.6.

**How it showed.** The mended release brought the wrong zip back under new labels.

**Cause.** Only a comparison or a purge remembered a structure, and a withdrawal is neither.

**Fix.** An edit remembers its structure when it is saved. See [what is noted for corrections](../notes-for-corrections.md).

**Test.** `a_correction_holds_however_its_structure_has_left_the_head` in `crates/cli/tests/drafts/remembering.rs`.
