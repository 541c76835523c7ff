# A confined `MOVE SILENT` took a hidden graph from its source

**Found by** an independent test of 0.6.

**How it showed.** The next release ended its corrections.

**Cause.** The record went by the text, and the guards by the rows, of which there were none.

**Fix.** The record goes by the rows too. See [what a batch does](../what-a-batch-does.md).

**Test.** `cli/tests/drafts/confined_edits.rs`.
