# One wrong clock hid the followers from a purge

**Found by** an independent reading of the uses of clocks, as a lead.

**How it showed.** A purge took a waiting deletion into its own version, which a follower gets as a 410. The follower's node had a slow clock, or the node that took the purge a fast one.

**Cause.** Both the follower's note and the purge were dated by that node's own clock.

**Fix.** Both use the time that most nodes agree on.

**Test.** `a_wrong_clock_does_not_hide_a_follower_from_a_purge`.

**Cost.** None.
