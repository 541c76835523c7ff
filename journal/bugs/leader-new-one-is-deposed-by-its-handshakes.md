# Each new leader was deposed by its handshakes

**Found by** a review of 0.6, after [a trial on 200 machines](../two-hundred-machines.md), which had five leaders in 14 s.

**Cause.** A new leader and all other nodes dial each other, on the threads that also send heartbeats. Each handshake used P-384, and each late call began another.

**Fix.** [Calls share a connection, dials to each peer are bounded, and handshakes use X25519](../late-peers.md). A new leader still shakes hands with every node on those threads, so a far larger cluster may meet this again.

**Test.** `a_crowd_of_small_calls_shares_one_connection` and `handshakes_agree_on_keys_by_the_cheapest_group`.
