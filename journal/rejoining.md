# Rejoining, when any restart may be a rollback

**The problem.** Raft is safe only if a voter never forgets a vote or an entry. A disk that was restored from a snapshot looks
healthy from inside. With three voters A, B and C: A and B commit a batch, B comes back with yesterday's disk, A is down, and B
and C elect a leader that has never heard of the batch. The test `an_old_disk_and_a_lagging_one_do_not_make_a_quorum` stages this.

## Options
Only the last was built. The others were reasoned about, and dropped for the cases given.

1. **Keep the id, ask a majority how far they are, and refuse to vote until caught up.** The leader may still be counting an
   acknowledgement that the node has forgotten. Of five, it then commits an entry that two disks hold, and the other three can elect
   a leader without it. The node would have to reach the leader itself, or depose it at every restart.
2. **After a power loss, revive the old ids at a term above all that four of five report.** The stale voter may have voted for the
   absent fifth in a yet higher term, in an election that is still in flight. Raising the term by a large margin would make that
   unlikely, which is an argument from a clock.
3. **A Raft id lasts one process.** openraft then sees only crashes without recovery, the case that it handles with no help.

## What was built (`crates/consensus`)
A voter's place is a *seat*. A restarted node gets a new, empty seat from the leader, as a learner, and it replaces the old one by
joint consensus. The node is not ready until then, so nodes can be restarted in turn. Votes are not even written to disk.

The old seat's log is kept as evidence until the new one is ahead of it. With too few live seats, a node *founds a new group* from
that evidence: one round of Paxos whose reading quorum shares two members with every majority (4 of 5, 3 of 4, all of fewer). The
argument is at the top of `recovery/mod.rs`. `init` and the operator's override are the same founding with other conditions.

It rests on **at most one stale disk** among the voters. An empty or unreadable disk is known to be stale, so only one such is
counted. Two disks rolled back unnoticed, and then a loss of quorum, can lose a commit; the model shows that too. A cluster of one
cannot notice a rollback at all. [History files](history-files.md) later narrowed that gap.

Nodes without a seat are not Raft learners. Committed entries go to every node's memory, from the leader or [a relay](many-nodes.md#relays), so a join or restart of one
of 200 changes no membership and costs no fsync, and the pushes double as heartbeats: four a second for each node, and two back.

## What the checks found
- The model (`tests/model`) runs the real decisions among modelled Raft nodes. Its first mix of events founded groups so eagerly that
  a run committed two entries on average, and it found nothing. With a calmer mix, seed 1598 split the brain. The model had by mistake
  given a rolled-back node another node's disk id, but a copied data directory would do the same: one witness then stood for two seats.
  Now none can (23447c1), and the mistake is kept as a case. After that 600,000 seeds passed, with 4.4 million entries committed and
  3.3 million groups founded. Seven planted bugs are each caught, the rarest after about 1,500 seeds.
- A node whose disk was emptied and whose only seed was dead told the operator to run `init`, although members were calling it.
- Wrong guess: that pre-vote and the check for a quorum cover one-way partitions. They cover lost packets. If a firewall only bars
  *new connections to* the leader, its own calls are still answered, it stays leader, and no other node can propose or read. Nodes now
  ping the leader, and it hands over when most voters cannot (8fb3bfa).

## Figures
200 node processes on loopback, as 50 machines, with data in memory-backed files, on a 32-core machine at a load average of about 90
(89ef8ca, release build). One run; no reasoning was going on.

| | |
|---|---|
| `init` until all 200 are ready | 1.8 s |
| idle: the leader's CPU, another node's, memory of either | 4.6%, 0.2% of a core, about 40 MB |
| a linearizable read over HTTP, median and worst of 200 | 0.9 ms, 5 ms |
| a one-triple batch, median of 50; 1,000 from 32 clients | 16 ms; 3.3 s |
| a killed node is noticed; a paused one | 0.35 s; 3.1 s |
| the leader is killed or paused, until reads are answered (6 times) | 1.9 to 2.1 s |
| a paused leader is marked down (3 times) | 3.0 to 3.3 s |
| a restarted voter votes again | 0.15 s |
| a node is killed, until all copies are back (15 s of it is `--gone-after`) | 15.8 s |
| all are killed and started, until all are ready | 0.7 s |

A throw-away script then put 246 faults on clusters of 3, 4, 5 and 7 processes in network namespaces, under uploads, reads and runs:
kills, pauses, old and empty disks, power loss, and partitions one-way, pairwise and in two. No version went back, every acknowledged
batch was in the version promised, and each time all nodes were ready with full copies within about 2 s of the fault's end. Two more
versions were published under the fault in about 4 s as a rule, and 16 s at worst. (Its first form reported one stall, in which it had
itself asked for only one run in a minute.)

With every voter's fsync delayed by 3.5 s, four times running, no read took over 10 ms and no election was held. Forty nodes ran the
benchmark at a load average of up to 158 on 32 cores without one being called down.

## Nodes that are alive but very slow
The fault suite stopped one node of five for 500 ms in every 505. It answered heartbeats, and a run of 40 small rounds took 82 s instead
of under one. Each node now measures how late its own timers fire and says so in its pulse; a stalling leader hands over, and attempts
leave stalling nodes out. Calling such a node *down* was the alternative, not built: with three machines it would stop uploads. The
first job under the fault, which includes noticing it, then took 7, 7 and 19 s with seeds 1, 3 and 2, and the next was within the 20 s
that the suite allows.

## When every address changes
Recovery knew a voter by its disk, and founded a group at the new addresses. But heartbeats go to the addresses in the catalog, a node
changes its own there by joining, and it joins only once it has heard of a leader. So nobody did. A leader now follows itself from the start.
It joins, gets its own heartbeat, and the others' surveys then find it. Sending heartbeats to the addresses of the Raft instances would have
done too, but makes two sources for one address.

With fewer seeds than voters, the voters did not even find each other. A node now also names those of its callers that have a log.
