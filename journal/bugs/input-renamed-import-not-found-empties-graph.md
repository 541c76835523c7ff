# An import that is not found empties another

**Found by** the review of 0.4. **Shown by** `input-renamed-import-not-found-empties-graph`: a new module's failed download emptied what it imports.

**Cause.** Its own imports were unknown, and taken for none.

**Fix.** No import of a release that lacked the missing one is emptied. See [a release and its imports](../releases-and-imports.md).

**Test.** `an_import_stays_however_it_is_needed`.
