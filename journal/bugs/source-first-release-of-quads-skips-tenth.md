# A first release of quads was not checked

**Found by** a review of 0.6.

**How it showed.** A cut download replaced whole graphs.

**Cause.** The check asked only for the size of the last release.

**Fix.** A first release is held against the graphs that it names. See [what a batch does](../what-a-batch-does.md).

**Test.** `cli/tests/drafts/quad_guards.rs`.
