# A `PUT` through a dataset pinned all rows

**Found by** a review of 0.6.

**How it showed.** A withdrawn consent stayed asserted.

**Cause.** Such a request was not compared with the graph.

**Fix.** It is compared on the closure of all graphs, or refused if it may not read the graph. See [what a batch does](../what-a-batch-does.md).

**Test.** `whole_requests_mean_what_the_specification_says` in `cli/tests/drafts/model/requests.rs`.
