# A deletion masked what no graph held

**Found by** an independent test of 0.6.

**How it showed.** A later release's row was never asserted.

**Cause.** The row that tells the sender what still follows went to the first graph of the token.

**Fix.** It goes to a graph that has no source. See [what a batch does](../what-a-batch-does.md).

**Test.** `cli/tests/drafts/confined_edits.rs`.
