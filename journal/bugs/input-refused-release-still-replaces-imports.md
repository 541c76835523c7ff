# A withdrawn release still replaces its imports

**Found by** the review of 0.4. **Shown by** `input-refused-release-still-replaces-imports`: the command failed, but had saved the bad import again.

**Cause.** The release's id was looked at last.

**Fix.** It is looked at first. See [a release and its imports](../releases-and-imports.md).

**Test.** `withdrawing_a_release_brings_back_the_imports_of_the_one_before`.
