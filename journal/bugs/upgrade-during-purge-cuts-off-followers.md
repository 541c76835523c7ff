# An upgrade in the middle of a purge cut off the followers

**Found by** reading the code, while [another 410](purge-cut-off-followers.md) was mended.

**Cause.** The new release may conclude other facts, so no rebuild can stand in for the version before the purge. The same held after a lost batch was refilled under other labels.

**Fix.** The purge's run first publishes that rebuild as an ordinary version, [as it does for an addition](purge-keeps-conclusion-taken-away-meanwhile.md). That version has a grace, although 0.4 left no note of followers.

**Test.** `a_purge_that_an_upgrade_interrupts_publishes_the_rebuild_first`.

**Cost.** One more rebuild in that case.
