# A confined deletion missed what its request had added

**Found by** an independent test of 0.6.

**How it showed.** A name was published in spite of its deletion.

**Cause.** Graphs were named by the closure before the step.

**Fix.** The step's own additions count. See [what a batch does](../what-a-batch-does.md).

**Test.** `cli/tests/drafts/confined_edits.rs`.
