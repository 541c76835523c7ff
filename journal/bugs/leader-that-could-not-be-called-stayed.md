# A leader that others could not call stayed in office

**Showed as** `operations-firewalled-node-leads-restart`, `operations-leader-takes-no-connections` and `operations-stalled-link-blocks-runs`: one machine with a firewall or a wrong MTU stopped the cluster.

**Cause.** The leader handed over only if most voters said that they could not call it. It dropped the answers of processes that had not joined, which they cannot without calling it.
It did not count other nodes, nor ask whether those left could work. And the ping was so small that it passed where large packets did not.

**Fix** (`consensus/ping`, `leader/voters`). Every answer counts. A node that fails three times tries the other voters, and says so if it reaches them. The leader hands over if two machines say that,
or one without which batches lack copies; but not back to its predecessor. It picks the next voter in turn, since three that could not be called would otherwise pass the lead among themselves for ever.
If the lead comes back and files can have their copies, it stays: until 10 s after it last handed over, and three times as long each time, up to ten minutes.
A fixed ten minutes kept two nodes out for that long if a former leader met a new fault. Every tenth ping carries 10 kB each way. A node for which only those stall is called down, and stays so until one passes.
The members of an attempt likewise send each other 10 kB once a round has lasted 4 s (`run/member/links`). A stall there is a cut, so the next attempt leaves that node out.
So is a socket of the dataflow that times out, after 30 s, which covers a fault on that port alone. A member that finds one link after another stalled is left out itself.
A new cut also renews the recent ones of other members. Otherwise each was forgotten before the next was noticed, and with two such nodes no run ever ended.

**Tests.** The first three of `consensus/tests/cluster/links.rs`, and the fault scenarios `barred-voters`, `wrong-mtu` and `wrong-mtu-dataflow`, `a_node_that_finds_one_link_after_another_stalled_…` and `stalls_that_follow_each_other_…`.

**Cost.** 2 kB a second each way between each node and the leader. A wrong MTU takes up to 11 s to notice at the leader, and 18 s in an attempt. On the workers' port alone it takes 30 s for each link that is tried. Both pings and the answer to a heartbeat have changed.
