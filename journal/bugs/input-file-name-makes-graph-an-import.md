# A file's name makes its graph an import

**Found by** the review of 0.4. **Shown by** `input-file-name-makes-graph-an-import`: `owl_imports_upper.ttl` was emptied as a dropped import.

**Cause.** The id's prefix was the only sign.

**Fix.** The record says what a batch is. Those of 0.4 cannot. See [a release and its imports](../releases-and-imports.md).

**Test.** `an_import_stays_however_it_is_needed`.
