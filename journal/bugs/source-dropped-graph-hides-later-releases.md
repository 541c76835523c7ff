# A dropped graph hid later releases

**Found by** a review of 0.6.

**How it showed.** After `COPY; DROP`, the old rows stayed out night after night.

**Cause.** A clearing in a batch with triples masked each row, while the record said that the edits had ended.

**Fix.** A row ends the graph, and the record lists those rows. See [what a batch does](../what-a-batch-does.md).

**Test.** `whole_requests_mean_what_the_specification_says` in `cli/tests/drafts/model/requests.rs`.
