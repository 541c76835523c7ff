# The first small queries drowned in handshakes

**Found by** a review of 0.6, after [a trial on 200 machines](../two-hundred-machines.md). When all nodes began to get look-ups, nearly all failed for as long as the load lasted.

**Cause.** Each call that found no idle connection dialled, each late one was hedged, and a look-up that had waited 2 s needed a heavy place.

**Fix.** [One shared connection, hedges by the usual time of answers, and waiting makes nothing heavy](../late-peers.md#queries).

**Test.** `a_crowd_of_small_calls_shares_one_connection`, `an_answer_is_slow_only_beside_the_others` and `look_ups_that_only_wait_do_not_become_heavy`.
