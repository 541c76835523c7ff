# A fold emptied a dataset

**Found by** a review of 0.6.

**How it showed.** A rebuilt dataset lacked a graph that no patch had touched.

**Cause.** A fold gave a patch all rows of its source, and its record still reached only its own graphs.

**Fix.** `Batch::may_reach` counts all graphs of a release. See [what a batch does](../what-a-batch-does.md).

**Test.** `whole_requests_mean_what_the_specification_says` in `cli/tests/drafts/model/requests.rs`.
