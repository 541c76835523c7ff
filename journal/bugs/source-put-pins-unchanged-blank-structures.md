# A `PUT` pinned unchanged axioms

**Found by** a review of 0.6.

**How it showed.** An old restriction stayed beside the new one.

**Cause.** Rows were compared with their labels.

**Fix.** `PUT`, `COPY` and `MOVE` pair equal structures first. See [what a batch does](../what-a-batch-does.md).

**Test.** `whole_requests_mean_what_the_specification_says` in `cli/tests/drafts/model/requests.rs`.
