# A removal ended before the segments had their copies

**Found by** an independent test of 0.6, with `operate-remove-does-not-wait-for-copies`. Two stopped machines were replaced in turn over a slow link. `admin remove` of the first ended while segments had one copy, and the second took a tagged version with it.

**Cause.** The catalog took every segment of a node that is gone for one that can be computed again. Tagged and earlier versions never are.

**Fix.** The removal waits for each segment that a node that is up can supply. One that nobody can supply is still given up, since waiting would not bring it back. A removal now lasts as long as the copying.

**Test.** `a_node_that_is_gone_is_not_removed_while_its_segments_can_be_copied`.
