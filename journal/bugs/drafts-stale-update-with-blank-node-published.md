# A stale update with blank nodes was published

**Found by** the review of 0.4.

**How it showed.** `drafts-stale-update-with-blank-node-published`: a sample's note said "given" after the consent had been refused.

**Cause.** All new blank nodes hashed alike, and the rows were compared as a set.

**Fix.** The solutions are compared. See [Trying a draft's update again](../trying-updates-again.md).

**Test.** `a_draft_is_refused_exactly_if_a_live_change_reaches_what_its_update_wrote` in `cli/tests/drafts/updates.rs`.
