# The whole graph on 48 cores

`benchmarks/trial.py` ran all of these, with seed 31, `fast` builds, a secret and the default settings. Each figure is from one run. Every machine is a virtual one with one core (AMD EPYC), 4 GiB and 24 GB of free disk.
It sends its own 250 million triples, as five `.nt.zst` files that it has generated beforehand. Times are from the first byte to a visible version.

These machines are slower than their processors. Their network goes through a tunnel on the same core, each packet and disk request leaves the virtual machine, and freed memory goes back to the host.
The host also takes 2 to 35% of a core, unevenly and changing by the minute.

## The first question for a cluster
Does a first run of 250 million triples a machine end on machines of one core, 4 GiB and 24 GB of disk, with the default copies, and where do its time and a night's go?
One machine cannot say: its disk holds one such node at most, and it has neither their cost of fresh memory nor that of their network. Four machines are the fewest with three copies and one to spare.

**It ends, in 911 s and one attempt** (c0fa6052), with 30 of 30 answers right and 11 GB on a disk. The upload took 241 s, seven portions 231, the last portion 143, and the rules 296.
Four nights took 85 to 102 s, and one that changes the ontology 109. The cold one was the quickest: a machine waited under a second for its disk, though it read 3 to 5 GB.
So a night here is CPU, half of it the kernel's and the host's. That sent the work to [a night's CPU](dense-nights.md), and not to filters that would save reads.

### Freed memory
The kernel took 41% of the upload. The node had 21 million page faults, because under 4 GiB of `--memory` its allocator gave back what was freed after 10 ms.
That rule came from [one measurement](memory.md) in which the delay and huge pages were changed together. Taken apart, for 20 million triples on a local node, twice each:

| kept for; huge pages | page faults | user; kernel, s | peak, MB |
|---|--:|--:|--:|
| 10 ms; no | 1,340,000 | 7.8 to 8.3; 4.6 to 5.0 | 163 |
| 250 ms; no | 300,000 | 7.5 to 8.0; 1.3 to 1.5 | 189 to 205 |
| **1 s; no** | 106,000 | 7.8; 0.6 to 0.7 | 203 to 206 |
| 5 s; no | 72,000 | 7.7 to 7.9; 0.6 | 231 to 268 |
| 1 s; yes | 20,000 | 7.7 to 7.8; 0.7 to 0.9 | 219 to 252 |

A second for every node (6af86d45) failed the test of a giant clique's export in 384 MiB, so nodes under 2 GiB keep the 10 ms. Their reasoning processes do not.
A bounded stash of large blocks in an allocator of our own was only thought about: it needs `unsafe`, and could gain no more than the row of 5 s.

## The second question for a cluster
What grows with the whole graph, and not with a machine's share? On 48 machines the giant cliques, classes and hubs are twelve times as large, each exchange has 47 partners,
a night's 85 rounds go through the grid, and the slowest of 48 processors sets the pace. Only the target's own size shows that: a first run, two plain nights, one of each hard kind, and one that loses a machine.

| | build | seconds |
|---|---|--:|
| first version, 28.3 billion facts | c0fa6052 with the second of freed memory | **1,437**, in three attempts |
| nights 1 to 3 (2 changes the ontology) | the same | 204, 190, 167 |
| nights 4 to 6 (4 merges, 6 changes the ontology) | de52bf6e before its last rebase | 135, 203, 159 |
| night 7, which loses a machine | the same | **1,005**, in ten attempts or more |

All 30 answers were right after the base, and all 48 after night 6. Of 408,000 small queries, at 200 a second, none failed or was wrong. Their p99 in a minute was 0.1 to 0.75 s in 29 minutes, and 1.6 to 2.9 s in five.
Those five all had the later build, and one machine's speed fell to 34% in that time. Which of the two is to blame was not found.

**Nothing that we saw grows with the graph but the slowest machine.** The giant cliques and classes cost no single machine more than the others. But the catalog's speeds ran from 65 to 156%, and the mean machine was idle for 35% of the first run
and half of a night. The first run's two further attempts each moved a partition away from a slow node, which with four partitions a node is too coarse. [Shares are now finer](slow-machines.md).

**Wrong guess:** that a night's thin rounds were bound by the latency of 48 machines. They took 2.5 times as long as on four, but so did the heavy ones, and the thinnest take 0.1 s.

### The leader set the pace of every round
In night 1 the leader was the only machine without idle time. It sent 2,000 packets a second, 850 of them to confirm reads with four voters, and consensus with the tunnel took a third of its core.

| | |
|---|---|
| a lease | It trusts a clock. |
| at most one confirmation in 20 ms | It delays every read, and sets off the [fallback on the voters](leaderless-reads.md), which adds five calls. |
| less reasoning for the leader | Its measured speed does that already, but only from the next run on, and down to half. |
| **a node without a vote asks three followers** | Three calls in place of five, one round trip in place of two, and none to the leader. |

With the last, the leader was 43% idle in ten seconds of thin rounds, and consensus took 7% of its core and not 14%. It was another machine by then, so that is no clean comparison.

### Losing a machine
Two rules that suit a small closure failed at this density, and no local test has gigabytes on a node.

- **Every node fetched the lost files.** After ten seconds short of copies, the next node in line fetched a file too, and after ten more the next. A repair of 16 GB takes minutes, so all 47 joined in,
  from the same eight holders, and wrote about 90 GB in five minutes. A stand-in now also waits for as long as all the short files take at 30 MB/s.
- **The heirs were left out as too slow, one after another.** Six attempts in a row were ended after one round each. Their reports named a straggler, and none of those nodes was slow by its own measure: they were supplying or fetching
  the segments of the node before. Each verdict set off another 11 GB. A node is now left out only once it has cost as much as that copying would.

The logs also had 31 false warnings that "copies are missing", most at the end of a night. A bundle that a checkpoint replaces is removed at once, which can fall between reading the catalog and listing the disk.
The catalog is now read again before a copy is called lost.

## The third question for a cluster
What do the changes that followed gain on the same 48 machines: finer shares by speed, which need a new closure, and a repair that does not draw in every node? The same trial again, with the lost machine in night 4.

| f9f5e14a before its last rebase | seconds | the trial before | must |
|---|--:|--:|--:|
| first version | **1,463**, in four attempts | 1,437 | 1,200, in one |
| its upload; its run | 336; 1,127 | 258; 1,179 | |
| nights 1 to 3 (2 is cold, and 3 changes the ontology) | **177, 170, 165** | 135 to 204 | a median of 45 |
| night 4, which loses a machine | **205**, in two attempts | 1,005 | 90 |
| the fullest disk in the first run and its merges | 15.3 GB, or 61 bytes a triple | | |

All 30 answers were right after the base, and all 46 after night 4. Of 168,000 small queries none failed or was wrong. Their p99 was under 0.56 s in twelve minutes, and **3.7 and 4.0 s** in two.
No node was left out, and no copy was falsely called missing. The two rules for a lost machine were changed together, so their gains are not known apart.

**The rest gained next to nothing here,** though a night's CPU fell by a third on one machine, and the first machine read 2 to 3 GB a night in place of 5 to 9. The hosts were busier: speeds ran from 32 to 186%.
The first machine had sent its files after about 170 s, and all waited as long again for the slowest. Finer shares did not help as the model said, since the slow machines are not the same from minute to minute.
Shares are set during loading, and of the three busiest machines in the heavy rounds only one had been named slow by then. The mean machine was still idle for 32% of the first run.

## What would meet the targets
- **A night takes about 100 s of the first machine's CPU until it is idle,** half of it the kernel's. So no balancing gives 45 s here. Loading takes 30 s, the deletion's rounds about 80, and deriving again with the additions 30.
- Work would have to move between the holders of a partition from round to round, without a new attempt. That would also make the first run one attempt. It can gain the idle third at most.
- A slow machine's upload should be parsed by others. A client that sends to the least busy node would do.
- The slow minutes of queries that we looked at held a publication, and a join with a class suffered most. A guess, not tested: it waits for the new version's sizes of hubs, which every node asks of every partition (`read/versions`), and so for the slowest machine.
- Thirty real nights need [about 91 bytes of disk a triple](around-the-cache.md), and a rebuild another 35. These machines have 96, so the full trial needs more disk or fewer triples.

These three trials took 104 core-hours, which makes 114 with the [earlier ones](busy-nodes.md).

## The fourth question for a cluster
Do thirty real nights in a row stay as quick as the first, and right, at the target's size, and when do the disks fill? Merges, kept changes and hard nights add up only over weeks, and the slowest of 48 machines decides each night.
These disks have no room for a rebuild beside night 30. So eight other machines run the same thirty nights with 140 million triples each, and compare the last with a rebuild's fingerprint.

| d189ad4b | seconds |
|---|--:|
| first version, in four attempts; its upload | **1,060**; 198 |
| nights 1 to 5 (5 changes the ontology) | 120, 128, 106, 103, 138 |
| nights 6 to 10 (7 is cold, and 10 merges) | 146, 145, 128, 133, 138 |

All 30 answers were right after the base. The code for a first run was nearly that of the trial before, so the gain of 400 s is the hosts' doing. A node held 13.7 GiB after night 4, and 15.9 after night 7.

**The rest of this trial was lost.** The borrowed machines were left unattended for half an hour while it ran, and were taken back with their logs. So nothing is known of the check of night 10, or of later nights. Fetch results as they come.

### Why queries stall when a version appears
Of 216,000 queries in the first 18 minutes none failed or was wrong. The p99 of a minute was 0.2 to 0.9 s in twelve of them, and **2.2 to 6.1 s** in six. A probe of three kinds of query, and a profile of the five seconds after a publication, showed two causes.
- The guess about the sizes of hubs' cliques was near, and wrong. It is the *estimate* of `?x a :Class`, for which a query asked every partition. So many requests run at low priority, behind the merges that have just begun.
  Every waiting query asked again, and each further call needed a TLS handshake. Now the hub's own partition and four others are asked. Each pattern also has a sample of its own, where all had used the first four partitions.
- A publication makes each node hold the old version for its last reads. When such a hold ended, every node went through all files once for each kept version, on the thread that confirms reads. That thread took 16% of a voter's core. Now only the version that was read is examined.

Keeping idle connections for longer than a night would save the handshakes here. But real nights are a day apart, so that would only suit the trial.

## The fifth question for a cluster
Do the rule against passing slowness and the two changes above give one attempt, and queries without a stall, on the same 48 machines? The eight machines had not been started, so they run now, with 80 million triples each.

| 29bcf693 with the two changes | 48 machines, 12 billion | must | 8 machines, 640 million |
|---|--:|--:|--:|
| first version, s; attempts | **1,018; 2** | 1,200; 1 | 222; 2 |
| nights | 10 | 30 | 30 |
| their median, s | **114** | 45 | 24 |
| the others' range, s | 106 to 130 | | 17 to 32 |
| the night that loses a machine, s | **197** | 90 | 50 |
| the worst minute's p99 of queries, s | **0.61** | 1 | 0.35 |
| queries that failed or were wrong | none in 25 minutes | none | none of 31,680 |
| answers right after the base; the last night | 30; 47 | all | 30; 49 |

On the eight machines **night 30 had the fingerprint of a rebuild from the batches**, and no night became a rebuild. Nights 26 to 30 took 23 to 26 s on seven machines, and nights 1 to 5 took 21 to 27 s on eight.

**The stall is gone:** the worst minute fell from 6.1 s to 0.61. The two changes were tried only together. The second attempt of each first run relieved a slow node, and went on from the last checkpoint.
The upload took 181 s against 198, which is within what the hosts vary by, so sending to the least busy node is not shown to gain.

A night still takes 86 to 114 s of the first machine's CPU, half of it the kernel's, and its profile is flat. On a usual machine the worker had 13% of the core, the node 20%, the tunnel 6%, and 43% was idle.
The five voters ran at 47 to 99% of the mean speed, probably because they also confirm every read. So the next gains are work that moves between rounds, and cheaper confirmations.
The 200 machines were not tried, since the times on 48 do not hold.

The last two trials took 114 core-hours, which makes 228 in all.
