# A dataset's retry was forgotten, or published half a night

**Found by** an independent test of [the retries](dataset-stays-down-after-passing-full-disk.md). No release had this.

**How it showed.**
1. A dataset that ran out of disk during a purge was never tried again.
2. Nor was one whose successful try was cancelled before its version.
3. Without `--run-every`, the retry published whatever was waiting, such as a job's `DROP` without its reload.

**Cause.** The time of the next try was worked out from the last report, which a purge erases. A try counted as made, and the failures as over, before any version had its closure. And a retry is an ordinary run.

**Fix** (`catalog/datasets/failures`). A dataset keeps the time of its next try until a version has its closure. A try that is given up does not count, whatever had started it.
No run is started for a retry while batches or rules wait. The run that is asked for those takes the dataset along.

**Tests.** `a_dataset_is_still_tried_again_after_a_purge`, `a_try_of_a_dataset_that_is_cancelled_does_not_count` and `a_dataset_is_not_tried_again_unasked_while_that_would_publish_a_batch`.

**Cost.** A dataset stays unreadable while batches wait that nobody publishes. A batch that is saved during a retry is in its version, as with any run, so a job of several steps still needs a draft to be published as one.
