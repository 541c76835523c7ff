# A `diff` that failed at once was saved as an empty patch

**Found by** an independent test of the nightly job. `tessera diff | tessera ingest - --patch --id ID` ended with status 0, and used up the id.

**Cause.** A `diff` without changes writes nothing too, so an empty patch cannot be refused. To write a comment there would break scripts that test for empty output.

**Fix.** A `diff` that fails leaves half a row in a pipe. Of another program, or one that is killed before it writes, [nothing can be known](cut-input-replaced-a-graph.md).

**Test.** `a_diff_that_fails_at_once_is_not_saved_as_an_empty_patch`.
