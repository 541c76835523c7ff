# A node on the wrong disk

This is how 0.2 did it. Its timers have [since been removed](bugs/timers-replaced-voters.md), and [the seeds decide](bugs/seeds-declare-the-cluster.md).

An independent check started one node of five on the disk of a former cluster of one. That disk is a whole quorum, so the node founded its
group, answered queries from the wrong data and acknowledged uploads that the real cluster never saw. Surveys left out the nodes of other
clusters, so nothing told it. The disk of a cluster that is still running elsewhere did the same, by way of the voters that it remembers.

Only the seeds say which cluster was meant, so a node now asks them before it follows or founds anything (`consensus/src/seeds.rs`).

## Options
1. **Give way whenever the seeds are of another cluster.** One seed on a wrong disk, or a retired seed that is reused, would stop a healthy
   cluster at its next restart.
2. **Give way when another cluster's leader calls.** Anyone with a stale list of members could stop a node, and a new machine is never called.
3. **Ask for more evidence** (built). No other seed is of the node's cluster, and either a seed's running cluster has a member at the node's
   address, or the node is a sole voter and outnumbered among its seeds. A wrong disk without a quorum has no running cluster, so it claims nobody.

A sole voter whose seeds are silent cannot be told from a cluster of one whose seeds are no more. It waits `--wait-for-voters`, then serves,
and keeps asking. To wait for good would break the rule that the same command always starts a node.

## A copy of a neighbour's disk
A node is known by its disk, so a copy can take the original's place while that is down or starting. Heartbeats then went to the copy's
address, the original never learnt of it, and it waited until restarted. Now a node that finds a leader but gets no heartbeats asks whether
its address is still listed, and joins again if not. Joining without asking was rejected: a process that can call out, but whose address has
passed to its successor, would take that one's place every few seconds.

## Its own disk, from before the cluster grew
A later check rolled one node of five back to when it had been the only one. That log names no other voter, and the node was its own only seed. So it founded a group at once,
with a later epoch than the real one. It answered from version 1, published a second version 2, and refused the real leader's heartbeats for good.

Nothing on such a disk tells it from that of a cluster that never grew. Only a call from the others can.
1. **Never let an only voter start without an operator.** That is the only safe rule, and it would end unattended restarts for every cluster of one.
2. **Wait `--wait-for-voters`.** Each restart of such a cluster would take 30 s, and a longer partition would still get past it.
3. **Wait 5 s** (built, eed9443). A leader calls a silent member ten times a second, and voters without a leader begin to call after one.

So the promise is narrower than it was, and the README says so. If the node does go on alone, the split should end when it can be called. Both ways were built.
- **The real leader goes over to the later group** (eed9443), and reports what that lacks. A reviewer showed that a healthy cluster then stops for a node that has accepted nothing, that it forgets
  changes of rules, and that the leader is stuck if that node fails just then.
- **The lone node stops serving** (kept). A process cannot go back to an earlier epoch, so it asks for a restart. At first (13818e8) it reported what it had saved only after that
  restart, and a second reviewer called the test of that weaker, rightly. It now sends the report to the real leader at once, and offers its log to no recovery.

The outside check then paused the others in place of cutting them off. They woke without a leader, found the lone node's, and followed it just before it gave way: in 4 runs of 10
some were stuck until restarted. So a probe from a running node that it has never heard of now makes it give way too, before it has answered.

Left: that first report does not say which batches a purge on the lone node has rewritten. An operator who then restores from a backup, and not by salvaging that node's disk, is not warned that the purge is undone.
