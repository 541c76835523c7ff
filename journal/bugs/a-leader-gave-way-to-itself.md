# A woken leader gave way to its own former group

The test of nodes that were paused on the lost side failed once, on a crowded machine. The former leader logged that it "gives way to the group of" its own address, and then waited for a restart for good.
Nothing wrong was served, but an operator would have had to restart it.

The cause is read from that log and the code, and was not reproduced. On waking, the node heard of the overriding group's leader before that leader's first push. Its own former group still had a quorum.
So it saw an earlier group with a leader, and a later one from which no push had come, which is when a node should give way to the earlier.

Before it gives way, a node now asks its leader to confirm a read. Waiting for a push would do too, but would hold up the alarm for four seconds when the leader is dead.
