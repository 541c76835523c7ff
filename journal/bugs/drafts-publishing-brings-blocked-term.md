# An older draft brought a blocked term

**Found by** the review of 0.4. **Shown by** `drafts-publishing-brings-blocked-term`: publishing added the term, or withdrew its deletion.

**Cause.** Blocks were checked only when a change entered the draft.

**Fix.** See [guards hold when a change lands](../guards-at-landing.md).

**Test.** `nothing_that_a_guard_forbids_takes_effect_once_it_is_set`.

**Cost.** After a change of the blocks, publishing reads the draft's chunks again.
