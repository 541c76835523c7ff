# An agreed correction hid a later change

**Found by** a review of 0.6.

**How it showed.** A consent that was really withdrawn stayed given, and the night passed.

**Cause.** A change from agreed back to applies was no event.

**Fix.** A source that goes back on agreeing is in conflict. See [what is noted for corrections](../notes-for-corrections.md).

**Test.** The model test, `crates/cli/tests/drafts/corrections_model.rs`.
