# One wrong clock gave all later versions a date in the future

**Found by** an independent check of the promises (P124), with `query-one-wrong-clock-spoils-dates`. The leader's clock was a day ahead during one run. For the next day, `at=` with the present time read an old version, with status 200.

**Cause.** A version was dated by the clock of the node that proposed it, and is never dated before the one that it follows.

**Fix.** Each command that can publish takes its time from `Node::checked_ms`. That is the node's own, unless it is over 2 s from [the median](changes-went-before-their-time.md) of three to five clocks.
At first two were enough, and an independent test showed that one slow follower then overruled a leader that was right.
The median alone lags by the time of a call, and could date a version before the request that made it.

**Cost.** The leader asks for those clocks every 10 s. If one of those nodes has just been paused, the coordinator waits up to 1 s for it. With fewer than three nodes up, the leader goes by its own clock, so there [the bug remains](../../known_issues/query-leaders-clock-spoils-dates-with-a-node-down.py). The last median of three could stand in for the third.

**Test.** `kept_changes::a_clock_that_is_outvoted_dates_no_version`.
