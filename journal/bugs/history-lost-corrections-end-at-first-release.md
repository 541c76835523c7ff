# A first release ended lost corrections

**Found by** a review of 0.6.

**How it showed.** The restore asked nothing, and a correction was gone.

**Cause.** On the old disk the next release was the first, which ends all edits.

**Fix.** The restore asks. See [What a restore may do to a source](../restoring-sources.md).

**Test.** `a_restore_asks_before_a_later_release_undoes_a_lost_correction` in `cli/tests/drafts/forked_sources.rs`.
