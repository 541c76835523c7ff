# An empty patch passed the protection

**Found by** a review of 0.6.

**How it showed.** It became the head, and the reviewed draft was refused.

**Cause.** Protection went by rows.

**Fix.** A patch is checked as reaching all graphs of its source. See [what a batch does](../what-a-batch-does.md).

**Test.** `cli/tests/drafts/quad_guards.rs`.
