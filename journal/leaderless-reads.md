# Reads that do not notice a failure

## The problem
Every read asked the leader. With six nodes under load, all reads stalled for 1.8 to 2.0 s when it was killed, paused or cut off, and as long in a graceful restart.
With 2% of its packets lost, reads took 13 times as long.

## Options
| | |
|---|---|
| leases | No round trip, but promise 3 would rest on clocks, and a paused machine has none. |
| serve `version=N` from the node's own copy | A node that is cut off would serve a purged version until some timer ran out. Tags and drafts would still need the leader. |
| always ask a majority | Up to five calls for each read of each node, where the leader shares one round among all nodes. Not built. |
| ask a majority, and wait for a leader if their logs differ | Under load an entry is often on its way when the leader stops, and nobody can tell whether it was committed. Those reads would still wait for the election. |
| show a version only once a majority knows that it is committed | No such doubt, but one more round trip in every update. |
| **ask a majority once the leader is 25 ms late, and have the followers finish its work** | Chosen. Costs nothing while the leader is well, and covers the whole catalog. |

`consensus/majority` has the argument. A copy is current once a quorum of *its own* voters have live logs that end no later. The voters send along what the copy lacks, so a
paused relay holds up no read either. A follower whose log has an uncommitted end sends it to the others, as the leader's own message, and counts the acknowledgements as the leader would (`consensus/raft/stand_in`).

## Mistakes on the way
All three were found by reasoning, before they could be run.
- **A leader that is only slow would have served stale reads.** It confirms reads at its own commit index, which lacks what the followers have committed for it. Now each follower notes such an entry
  before it acknowledges it, and tells the leader in every reply. `what_followers_have_committed_for_the_leader_shows_in_every_later_read` has the case.
- **Counting the leader among the holders** would spare the passing on. But it sends an entry while it is still writing it, so recovery would have one witness too few.
- **A read that the majority wins drops its call to the leader,** and the next read would dial again: hundreds of connections a second into a paused node. A read that has begun now keeps its slot until it ends.

## Figures
This change by itself. Six nodes and the load shared three cores of a crowded machine: 3 million triples, 300 look-ups and 10 updates a second, and a night. One run each, so these show only that no read waits for the election, which still took 2 s.

| fault | the longest time without an answer | the longest read |
|---|--:|--:|
| none | 0.05 s | 0.18 s |
| follower killed; paused | 0.03; 0.04 | 0.27; 0.31 |
| leader killed; paused | 0.04; 0.05 | 0.22; 0.23 |
| leader loses 2% of its packets | 0.04 | 0.11 |

## A killed leader at full load: a failed try
This has [since been mended](bugs/crowd-collapsed-reads.md).

One run with six nodes of one core each, 1,500 reads a second and a night, so that the nodes were near 100% CPU:

| fault | the longest read | failed reads |
|---|--:|--:|
| leader paused, or cut off | 0.2 to 0.45 s | |
| leader killed | 10 s, and no new version for 12 s | 2,002 of 18,142 |
| rolling restart | 5 s | 32 |

0.3 had stalled for about 2 s. Of the 2,002, 940 said "no leader answers" and 1,062 "too many queries at once". **The cause is not established.** The verdicts on these guesses come from reading the code.

| guess | |
|---|---|
| A dead process refuses calls at once, so some retry spins. | Not on the path of a read in `consensus`: it pauses 50 ms before it asks the leader again, and 25 ms before it asks a voter again. Other callers were not read. |
| A refused call to the leader ends the read before the voters can answer. | No. Its failure does end the read, but it comes only after 5 s of retries. |
| Elections fail under load. | That does not fit the message. A member says "no leader answers" only if it has had a leader's heartbeat in the last second. Without a leader, it says after 4 s that it has no quorum. |
| The callers of a shared read form a convoy. | Open. `SharedRead` keeps its result behind a fair mutex, so each caller fetches it only after the busy runtime has run the one before. The leader's path and the voters' both use it, which would explain why neither answered in 5 s. It does not explain why a pause costs so much less than a kill. |
| Five nodes cannot carry what filled six. | Open. "Too many queries" means 2 s in the queue for a place. A closed port gets a node called down at once, so the recovery also starts sooner than after a pause. |

2014e069 is a change against the convoy: the result goes to all callers at once, and the mutex only picks who begins the next read. It passed the crate's tests.
The same load was then run once with an earlier build and once with that change, on a crowded machine (a load of about 100 on 32 cores):

| | no fault | follower killed |
|---|---|---|
| before | 751 of 19,075 reads got "no leader answers"; the longest took 10.6 s; no new version for 12 s | no status for 30 s, which ended the test |
| with the change | no status for 30 s, which ended the test | not reached |

**So it was a wrong guess that this takes a dead leader.** Nearly the same figures came with no fault, and the logs of that run show one leader in one term throughout. That points to a collapse under
overload, which a lost node can set off. Neither run got as far as killing the leader. The change did not prevent the collapse, and may have made it worse, so it was taken back. It should have been measured before it was merged.

Next, on a quiet machine: raise the rate without any fault until reads fail, and find where they spend those 5 s. Then see whether refusing excess reads before they ask the catalog keeps versions coming.

## Left
- An export or an audit first holds its version by a command, so it waits for the election. A read of a numbered version waits at most 0.1 s for the command that keeps that version.
- A look-up in over 32 partitions turns to another copy only after 0.25 s, and a heavy query after 1 s.
- After 4 s without a leader a node still refuses reads, even if a majority would answer.
