# A busy node was taken for a slow link

**Found by** a review of 0.6, after [a trial on 200 machines](../two-hundred-machines.md). Among 48 equal nodes on two cores, one was sooner or later left out as "too slow".

**Cause.** An echo's time included the wait for a core. And segments that were sent again to a busy receiver counted as lost.

**Fix.** The time in which the node's urgent threads waited for a core is taken off each echo. Segments that the receiver reports as duplicates are not lost.

**Test.** `a_segment_that_arrived_twice_was_not_lost`. No test in the repository starves an echo.
