# A lost purge cut the base of a later release

**Found by** a review of 0.6.

**How it showed.** The head lacked a row, although it was never lost.

**Cause.** The lost release was given up, and the purge that had carried out its deletions was not.

**Fix.** Both are given up, and the refusal names both. See [What a restore may do to a source](../restoring-sources.md).

**Test.** `no_lost_purge_cuts_the_base_of_a_later_release` in `cli/tests/drafts/forked_sources.rs`.
