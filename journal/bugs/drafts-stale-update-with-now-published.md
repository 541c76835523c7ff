# A stale update with `NOW()` was published

**Found by** the review of 0.4.

**How it showed.** `drafts-stale-update-with-now-published`: a draft released a sample that had lost its consent. With over 200,000 rows a sound update was refused for ever.

**Cause.** Rows that differed between two evaluations were only counted.

**Fix.** The draft keeps the update's time. See [Trying a draft's update again](../trying-updates-again.md).

**Test.** `a_draft_is_refused_exactly_if_a_live_change_reaches_what_its_update_wrote` and `an_update_with_more_rows_than_are_held_is_judged_alike` in `cli/tests/drafts/updates.rs`.
