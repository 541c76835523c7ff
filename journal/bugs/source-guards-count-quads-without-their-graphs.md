# The guards counted a triple of many graphs once

**Found by** a review of 0.6.

**How it showed.** A loss of 40% passed a limit of 5%.

**Cause.** Rows were hashed without their graphs.

**Fix.** They are hashed with them. See [what a batch does](../what-a-batch-does.md).

**Test.** `cli/tests/drafts/quad_guards.rs`.
