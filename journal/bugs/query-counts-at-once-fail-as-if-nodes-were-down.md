# Counts that were asked at once failed as if nodes were down

**Found by** a review of 0.6, after [a trial on 200 machines](../two-hundred-machines.md). Most of sixteen counts got 503 after 30 s, with "no node that is up holds it".

**Cause.** The limit was on the owners' queues. Hedges doubled those, and no request was ever taken back.

**Fix.** [A heavy request waits its turn, ends with its query, and is hedged only to an idle owner](../late-peers.md#queries). A read that fails names the node that did not answer.

**Test.** `a_heavy_read_waits_for_owners_that_are_busy` and `a_handler_outlasts_its_caller_unless_it_says_otherwise`.
