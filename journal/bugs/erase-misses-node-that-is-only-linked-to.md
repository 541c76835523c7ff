# A tube that was the subject of no triple raised no question

**Found by** a review of 0.6.

**How it showed.** `erase` said `erased`, and left the results that linked to it.

**Cause.** Its own definition counted only the triples of which a node is the subject.

**Fix.** It asks the filter's function. See [one set through all places](../one-set-through-all-places.md).

**Test.** `a_node_that_others_only_link_to_is_unclear` in `cli/tests/runs/erase_places.rs`.
