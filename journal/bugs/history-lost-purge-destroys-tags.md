# A lost purge destroyed tags

**Found by** a review of 0.6.

**How it showed.** The restore deleted a tagged version that the purge had kept.

**Cause.** It dropped all tags for any lost purge.

**Fix.** The restore asks first. It cannot keep them yet. See [What a restore may do to a source](../restoring-sources.md).

**Test.** `a_restore_asks_before_a_lost_purge_destroys_a_tag` in `cli/tests/drafts/forked_sources.rs`.
