# The simulation expected a purged batch in a part of a draft

**Found by** CI, with seed 96 of `no_order_of_events_with_parts_of_drafts_breaks_a_promise` at 07dc0d26.

**How it showed.** The closure of a draft's first change lacked that change's batch.

**Cause.** The model was wrong. The draft had withdrawn the batch, and a purge had erased it, so no closure may have it. The model knew that, but looked for the withdrawal only among the changes of the part, which ends before it.

**Fix.** It looks in the whole draft. The comparison is still exact, and now demands that the part lacks the batch too.
