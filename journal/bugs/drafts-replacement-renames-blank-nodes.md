# A release that waited in a draft changed the blank nodes of the one before it

**Found by** the review of 0.4.

**How it showed.** If another release went live meanwhile, the changes listed the axioms that were new in both.

**Cause.** A replacement gets its labels when it enters the draft.

**Fix.** The other release takes its labels from the waiting one. See [keeping blank nodes](../keeping-blank-nodes.md#a-release-that-waits-in-a-draft).

**Test.** `a_release_in_a_draft_shares_its_new_nodes_with_one_that_is_published_first` and `the_nodes_that_a_discarded_draft_has_lent_are_not_made_again`.

**Cost.** A replacement reads the last chunks of the drafted releases of its graph. If a curator then puts a lent node into another graph, the draft is refused, as for any node that it has kept.
