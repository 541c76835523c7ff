# A lost purged correction stopped masking

**Found by** a review of 0.6.

**How it showed.** The deleted value was asserted again.

**Cause.** A purged mask acts only as a release comes in, and that release had come without it.

**Fix.** The restore asks. See [What a restore may do to a source](../restoring-sources.md).

**Test.** `a_restore_asks_before_a_later_release_undoes_a_lost_correction` in `cli/tests/drafts/forked_sources.rs`.
