# A daily update stopped all folds

**Found by** a review of 0.6.

**How it showed.** No release left the disks.

**Cause.** A deletion without a graph named no quads if an insertion came before it, and so needed every earlier release.

**Fix.** It names its quads, also those that its request has added. See [what a batch does](../what-a-batch-does.md).

**Test.** `whole_requests_mean_what_the_specification_says` in `cli/tests/drafts/model/requests.rs`.
