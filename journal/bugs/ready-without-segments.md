# A node was ready before its segments were back

**Found** by the review of 0.4, with `storage-disks-replaced-by-readyz-lose-tag`. Replacing disks one by one, by `/readyz`, destroyed a tagged version.

**Cause.** Readiness waited only for chunks, from the time when any closure could be computed again. A tagged version cannot.

**Fix.** It waits for every file that the node came back without.

**Test.** `a_node_waits_for_the_segments_that_it_came_back_without`, in `catalog/tests/refusals.rs`.

**Cost.** A node with a new disk is ready later, by the time that its share of the closures takes to copy. If a segment's other holder is down, it waits until that is back or gone. It answers requests meanwhile.
