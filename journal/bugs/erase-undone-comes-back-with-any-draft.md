# An erasure that was taken back returned with any draft

**Found by** the review of 0.4. **Shown by** `erase-undone-comes-back-with-any-draft`: publishing an edit of another graph deleted the person again.

**Cause.** Every open draft got a copy of the patch for the live graphs.

**Fix.** A draft loses only the triples that the live version lacks, or that its own batches may add.

**Test.** `a_draft_loses_only_what_it_brings_itself`.
