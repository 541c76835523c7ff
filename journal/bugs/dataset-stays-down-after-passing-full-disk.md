# A disk that was full for a moment took a dataset away for good

**Found by** an independent check of the promises, with `dataset-stays-down-after-passing-full-disk`. Readers got 503 through all later versions, although the disk had room again. Release 0.4 ran the night again.

**Cause.** [Publishing without a failed dataset](../failed-datasets.md) laid every failure to its data, and so waited for a change to that.

**Fix.** A dataset that ran out of disk, or whose processes kept ending, is tried again after a pause that doubles. A flood also runs out of disk, and each try holds up the curators' edits.
So the pause is at least as long as the try took, and grows to a day. A failure that a member has laid to a triple or a rule still waits for a change.

**Cost.** Each try publishes a version. The dataset is unreadable until then, and its followers may have to export again.

**Test.** `a_dataset_whose_failure_may_pass_is_tried_again_unasked_and_ever_more_rarely`, and the script.
