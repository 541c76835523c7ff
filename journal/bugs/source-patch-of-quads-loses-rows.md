# A patch of quads lost rows

**Found by** a review of 0.6.

**How it showed.** A patch that moved a triple between graphs left it in both.

**Cause.** Only the last row for each triple was kept, whatever its graph.

**Fix.** A row is hashed with its graph. See [what a batch does](../what-a-batch-does.md).

**Test.** `whole_requests_mean_what_the_specification_says` in `cli/tests/drafts/model/requests.rs`.
