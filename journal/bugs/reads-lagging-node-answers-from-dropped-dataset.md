# A lagging node answered from a dropped dataset

**Found by** the review of 0.4. **Shown by** `reads-lagging-node-answers-from-dropped-dataset`: it did for seconds after the drop was acknowledged.

**Cause.** A read waits for the latest version and for `access_changes`, and a drop raised neither.

**Fix.** Every change of the datasets raises `access_changes`.

**Test.** `dropping_a_dataset_makes_reads_wait_for_that`.
