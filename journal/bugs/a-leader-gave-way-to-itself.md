# A woken leader gave way to its own former group

The test of nodes that were paused on the lost side failed once, on a crowded machine. The former leader logged that it "gives way to the group of" its own address, and then waited for a restart for good.
Nothing wrong was served, but an operator would have had to restart it.

The cause is read from that log and the code, and was not reproduced. On waking, the node heard of the overriding group's leader before that leader's first push. Its own former group still had a quorum.
So it saw an earlier group with a leader, and a later one from which no push had come, which is when a node should give way to the earlier.

Before it gives way, a node now asks its leader to confirm a read. Waiting for a push would do too, but would hold up the alarm for four seconds when the leader is dead.

**Later.** That read is given one second, so the same could still happen if the new leader was slow. The review of 0.4 did not hit it in 56 tries. A node now never gives way to a group that it leads itself.
`a_leader_that_has_heard_of_a_later_group_does_not_give_way_to_its_own`, in `consensus/src/history/report.rs`, puts a node into that very state.
