# A DELETE reached a protected graph that no version had yet

**Found by** the review of 0.4. **Shown by** `protect-delete-reaches-waiting-batch`: the graph was loaded and protected with no run between.

**Cause.** The triple was looked for only in the latest version.

**Fix.** Batches from before the protection are published first.

**Test.** `only_an_erasure_passes_protection_and_no_writer_takes_it_back`.
