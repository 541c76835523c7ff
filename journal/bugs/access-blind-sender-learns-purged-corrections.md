# A blind sender learnt what curators had deleted

**Found by** a review of 0.6.

**How it showed.** A source that may not read its graph was told how many of its rows were left out.

**Cause.** The acknowledgement and the list of batches passed that count on.

**Fix.** Such a sender is told the counts as if no mask had hit. See [what is noted for corrections](../notes-for-corrections.md).

**Test.** `a_sender_that_may_not_read_its_graph_is_not_told_of_purged_corrections`.
