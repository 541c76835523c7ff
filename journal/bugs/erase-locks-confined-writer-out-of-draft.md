# An erasure locked a confined writer out of its draft

**Found by** the review of 0.4. **Shown by** `erase-locks-confined-writer-out-of-draft`: publishing and discarding got 403.

**Cause.** Every open draft got a copy of the patch for the live graphs.

**Fix.** A draft loses only the triples that the live version lacks, or that its own batches may add.

**Test.** `a_draft_loses_only_what_it_brings_itself`.
