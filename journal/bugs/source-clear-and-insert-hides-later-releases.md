# `CLEAR; INSERT` hid later releases

**Found by** a review of 0.6.

**How it showed.** Only new rows of later releases were asserted, and no correction said why.

**Cause.** A graph that the text filled again was not counted as dropped.

**Fix.** `CLEAR` ends the graph in any request. See [what a batch does](../what-a-batch-does.md).

**Test.** `whole_requests_mean_what_the_specification_says` in `cli/tests/drafts/model/requests.rs`.
