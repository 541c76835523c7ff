# `DROP ALL` in a large dataset ended hidden sources

**Found by** an independent test of 0.6.

**How it showed.** A graph with a similar IRI lost its source.

**Cause.** The ended graphs were taken from a list of shortened IRIs.

**Fix.** The record lists the rows that end graphs. See [what a batch does](../what-a-batch-does.md).

**Test.** `cli/tests/drafts/confined_edits.rs`.
