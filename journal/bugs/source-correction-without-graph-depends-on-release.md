# A correction depended on the release beneath it

**Found by** a review of 0.6.

**How it showed.** It was lost when that release was withdrawn.

**Cause.** A deletion without a graph named no quads after an insertion.

**Fix.** It names them. See [what a batch does](../what-a-batch-does.md).

**Test.** `whole_requests_mean_what_the_specification_says` in `cli/tests/drafts/model/requests.rs`.
