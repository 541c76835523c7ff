# A refused release leaves its new imports

**Found by** the review of 0.4. **Shown by** `input-refused-release-leaves-new-imports`: the old release stood on the new imports.

**Cause.** Imports were saved first, each by itself.

**Fix.** They are held, and saved by the release's command. See [a release and its imports](../releases-and-imports.md).

**Test.** `no_version_has_the_imports_of_a_release_without_it`.
