# A withdrawal brought a conflict that nobody reported

**Found by** a review of 0.6.

**How it showed.** A draft that withdrew an agreeing release was published.

**Cause.** Only new releases and edits were looked at.

**Fix.** Whatever one closure holds and the other lacks counts as a change. See [what is noted for corrections](../notes-for-corrections.md).

**Test.** The model test, `crates/cli/tests/drafts/corrections_model.rs`.
