# A third value in a blank node was no conflict

**Found by** a review of 0.6.

**How it showed.** The source's 71 replaced the curator's 70 without a word.

**Cause.** Only the old value was sought.

**Fix.** The structure that comes in the place of a corrected one is compared with what the edit wants. See [what is noted for corrections](../notes-for-corrections.md).

**Test.** The model test, `crates/cli/tests/drafts/corrections_model.rs`.
