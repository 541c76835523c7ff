# An empty file in a draft wipes a later delivery

**Found by** the review of 0.4. **Shown by** `drafts-empty-file-empties-graph-filled-since`: 1,000 triples went without `--force`.

**Cause.** The tenth was judged only at `ingest`.

**Fix.** The record says that the file was not forced, and publishing is a 409. See [a release and its imports](../releases-and-imports.md).

**Test.** `a_draft_is_judged_again_when_it_is_published`.
