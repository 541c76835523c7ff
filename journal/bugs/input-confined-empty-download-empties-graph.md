# A confined token's empty download empties a graph

**Found by** the review of 0.4. **Shown by** `input-confined-empty-download-empties-graph`: a file of 0 bytes replaced 3,000 triples.

**Cause.** The size came from the batches that the token is shown.

**Fix.** The node counts, by `GET /holdings`. See [a release and its imports](../releases-and-imports.md).

**Test.** `a_confined_token_is_held_to_what_others_have_saved`.
