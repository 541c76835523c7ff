# A confined release empties a shared import

**Found by** the review of 0.4. **Shown by** `input-confined-release-empties-shared-import`: a hidden ontology lost its import.

**Cause.** The token is shown only some replacements.

**Fix.** The node refuses the emptying. The token thus learns that something imports the graph, but not what. See [a release and its imports](../releases-and-imports.md).

**Test.** `a_confined_token_is_held_to_what_others_have_saved`.
