# A staged release loses its imports

**Found by** the review of 0.4. **Shown by** `input-staged-release-loses-its-imports`: after a `MOVE`, the next staged file emptied them.

**Cause.** Only replacements counted as importers.

**Fix.** Any asserted `owl:imports` counts. See [a release and its imports](../releases-and-imports.md).

**Test.** `an_import_stays_however_it_is_needed`.
