# A writer withdrew an erasure from a protected graph

**Found by** the review of 0.4. **Shown by** `protect-erasure-withdrawn-by-writer`: the person was back, with no draft.

**Cause.** Every batch after the last change of patterns was taken for checked, but erasures are exempt.

**Fix.** A withdrawal goes by the graphs that the batch names, whenever it was saved.

**Test.** `only_an_erasure_passes_protection_and_no_writer_takes_it_back`.
