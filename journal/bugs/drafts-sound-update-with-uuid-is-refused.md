# A sound update that minted ids was refused

**Found by** an independent test of the fixes to drafts.

**How it showed.** `drafts-sound-update-with-uuid-is-refused`: after any live edit, if a second operation read the ids, or both sides of a `UNION` drew them.

**Cause.** [The new digest](../trying-updates-again.md) of a later step had the values that an earlier one had drawn. A variable that was drawn twice had no digest.

**Fix.** A later step counts such a value, or a new blank node, as the solution that it was made for. A variable may be drawn twice by the same expression. Beyond 100,000 such terms, or if a later step computes with one, the publication asks for `--if-match`.

**Test.** two more rows of `a_draft_is_refused_exactly_if_a_live_change_reaches_what_its_update_wrote` in `cli/tests/drafts/updates.rs`.
