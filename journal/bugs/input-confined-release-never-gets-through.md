# A confined release is told to try again for ever

**Found by** the review of 0.4. **Shown by** `input-confined-release-never-gets-through`: status 1 on an idle cluster.

**Cause.** A hidden addition gave a 412, which was taken for a race.

**Fix.** The node says that somebody else has added to the graph, and the status is 2. See [a release and its imports](../releases-and-imports.md).

**Test.** `a_confined_token_is_held_to_what_others_have_saved`.
