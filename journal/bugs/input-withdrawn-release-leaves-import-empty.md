# A withdrawn release leaves an import empty

**Found by** the review of 0.4. **Shown by** `input-withdrawn-release-leaves-import-empty`: the good release came back without the import that the bad one had dropped.

**Cause.** Nothing tied the emptying batch to the release.

**Fix.** The withdrawal takes along each emptying of an import that is needed again. See [a release and its imports](../releases-and-imports.md).

**Test.** `withdrawing_a_release_brings_back_the_imports_of_the_one_before`.
