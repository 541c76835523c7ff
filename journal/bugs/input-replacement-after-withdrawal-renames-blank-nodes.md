# A release that came during a withdrawal's run renamed blank nodes

**Found by** the last check of the promises of 0.5, with `input-replacement-after-withdrawal-renames-blank-nodes`. 0.4 does the same. The closure is right, but the changes list structures that did not change.

**Cause.** `Uploads::labels` takes labels from the latest version and the waiting batches, and not from what a waiting withdrawal brings back.

**Open.** It was found too late for an attempt. The batches that such a withdrawal uncovers would have to lend their labels too.
