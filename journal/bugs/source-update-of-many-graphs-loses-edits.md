# An update treated graphs beyond the 256th otherwise

**Found by** a review of 0.6.

**How it showed.** Of 300 graphs that were cleared and filled, 256 kept their sources.

**Cause.** The list of refilled graphs was cut before it was used.

**Fix.** The record lists the rows that end graphs, so all are alike. See [what a batch does](../what-a-batch-does.md).

**Test.** `whole_requests_mean_what_the_specification_says` in `cli/tests/drafts/model/requests.rs`.
