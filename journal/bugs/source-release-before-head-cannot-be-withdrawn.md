# The release before the head became final

**Found by** a review of 0.6.

**How it showed.** Its withdrawal got 409.

**Cause.** A whole release became a base after one successor, and a difference after two.

**Fix.** Both wait for two. See [what a batch does](../what-a-batch-does.md).

**Test.** `cli/tests/drafts/quad_guards.rs`.
