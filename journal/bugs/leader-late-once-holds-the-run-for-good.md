# A leader that was late once never caught up

**Found by** a review of 0.6, after [a trial on 200 machines](../two-hundred-machines.md). After a pause of 6 s, a busy leader of 48 nodes made no further checkpoint. Among 200 machines, rounds waited 120 s.

**Cause.** Each report that timed out closed its connections and dialled again, so the leader did nothing but handshakes.

**Fix.** [Calls share a connection, and nothing is sent to a peer that is behind](../late-peers.md). A member waits for a leader that gives signs of life, and its pauses double.

**Test.** `retries_cost_a_late_peer_no_handshake_and_no_work` and `calls_that_time_out_behind_a_late_handshake_begin_no_more`, in `peer`.
