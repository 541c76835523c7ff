# One wrong clock gave all later versions a date in the future

**Found by** an independent check of the promises (P124), with `query-one-wrong-clock-spoils-dates`. The leader's clock was a day ahead during one run. For the next day, `at=` with the present time read an old version, with status 200.

**Cause.** A version was dated by the clock of the node that proposed it, and is never dated before the one that it follows.

**Fix.** Each command that can publish takes its time from `Node::checked_ms`. That is the node's own, unless it is over 2 s from [the median](changes-went-before-their-time.md) of three to five clocks.
At first two were enough, and an independent test showed that one slow follower then overruled a leader that was right.
The median alone lags by the time of a call, and could date a version before the request that made it.

**Cost.** The leader asks for those clocks every 10 s. If one of those nodes has just been paused, the coordinator waits up to 1 s for it.

**Test.** `clocks::a_clock_that_is_outvoted_dates_no_version`.

## With fewer than three clocks
An independent test of that fix showed the bug again with one of three nodes down, when the leader went by its own clock.

**Fix** (`node/clock`). The last time that two clocks agreed on is carried on by the monotonic clock, and stands in for the third. Every node keeps it, since the one that is down may have been the leader. A node that has restarted takes the other's.

A single node, or two that have never agreed, cannot know which time is right. So `at=` now gets 409 if its answer rests on a date that lies in the future. Once that date has passed, `at=` goes by the dates on record again.
To let dates fall back was the other way. But then one clock in 1970 would spoil `at=` for all earlier versions, for good.

**The same kind.** A node with a slow clock had a named version kept until a time in the past, so the next publication dropped it. It now uses the checked time.
`advance_datasets` was suspected too. Its time was checked, but old: a draft that had waited for a dataset's failing run was dated when its publication began. It now takes the time of that failure. This part has no test.

**Tests.** The three others in `cli/tests/sparql/clocks.rs`.

**Cost.** Each node makes up to five small calls every 10 s.

On a build from before the stand-in for a third clock, the three tests that came with it in `sparql/clocks.rs` fail, and the older `a_clock_that_is_outvoted_dates_no_version` passes.
