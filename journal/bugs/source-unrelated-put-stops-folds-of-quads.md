# An unrelated `PUT` stopped the folds of quads

**Found by** a review of 0.6.

**How it showed.** All 20 releases kept their rows.

**Cause.** For a source of quads, any clearing counted as one of its graphs.

**Fix.** It counts only if the source had the graph at that place. See [what a batch does](../what-a-batch-does.md).

**Test.** `whole_requests_mean_what_the_specification_says` in `cli/tests/drafts/model/requests.rs`.
