# A restore brought an erasure back, and left the person live

**Found** by an independent test of the runbooks. A rollback lost `erase --block`. The cluster then moved the person's graph, or loaded the name again. The restore ended with exit 0, and the person was in its version.

**Cause.** A restore held lost batches against the cluster's erasures, but not the cluster's batches against lost erasures.

**Fix** (`catalog/doubts`). It stops and asks if a block is lost and the cluster has saved any batch since, or if an erasure is lost and a later update has read the graph.
It cannot erase again by itself, since no record keeps the term.

**Test.** `a_restore_asks_if_a_later_batch_may_have_what_the_lost_side_has_erased` (drafts).

**Cost.** The question is also asked if those batches do not name the term.
