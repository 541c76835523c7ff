# A draft empties an import that is needed

**Found by** the review of 0.4. **Shown by** `input-draft-empties-import-that-is-needed`: a live ontology lost its superclasses, and a curator a triple.

**Cause.** The emptying was judged at `ingest`, and took effect at publication.

**Fix.** It is judged again then, and withdrawn in the draft. See [a release and its imports](../releases-and-imports.md).

**Test.** `a_draft_is_judged_again_when_it_is_published`.
