# A draft is published without its import

**Found by** the review of 0.4. **Shown by** `input-draft-is-published-without-its-import`: a live release emptied the import that the draft had found in force.

**Cause.** Drafts did not count as importers.

**Fix.** They do. See [a release and its imports](../releases-and-imports.md).

**Test.** `a_draft_is_judged_again_when_it_is_published`.
