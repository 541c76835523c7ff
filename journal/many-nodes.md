# How many nodes

## What grew with the square of the nodes
Found by reading, and changed in 0886706. The savings were not measured one by one.

| | now |
|---|---|
| The leader went through all pulses for each heartbeat, to find the slow nodes. | once for all, four times a second |
| In a long round every member pinged every other twice a second. | sixteen at a time, in turn |
| Every node went through all files twice a second, for repairs. | only those that changed or are on their way, unless nodes or layouts changed; the simulation holds each such look against a full one |
| Every node searched all nodes for itself, ten times a second and for each read. | only until it is ready |
| Every node searched an attempt's members for each holder in a checkpoint. | a binary search |

**Not changed:** every node has the whole catalog and applies every command, so each node's share of a night grows with the nodes. When
all nodes start at once, the leader sends the whole catalog to each. The dataflow has a socket between each two members by design.

## Relays
At first the leader also sent each command to each node, as in the measurements further down. A night has commands in proportion to its
partitions, so that was the square. A throw-away counter in `peer` showed what the leader pushed from the start of a night until 10 s after
it, which takes in the merges. Two workers and 20,000 triples a node, seed 7, 44 rounds, two nights, on one busy machine:

| nodes | before: messages | kB | with relays: messages | kB | the busiest relay's calls and answers | kB |
|---|---|---|---|---|---|---|
| 12 | 2,759, 2,578 | 486, 479 | 2,357, 2,108 | 375, 363 | 778, 692 | 93, 93 |
| 25 | 10,091, 9,844 | 1,760, 1,676 | 4,377, 3,879 | 644, 591 | 3,481, 2,937 | 403, 377 |
| 50 | 39,463, 35,279 | 6,327, 5,650 | 10,002, 8,770 | 1,262, 1,119 | 6,743, 5,492 | 692, 614 |

Twice the nodes cost 3.6 times the bytes before, and at most twice now. The fingerprints were the same. Raft's own traffic to the four other
voters was linear all along: 230, 390 and about 700 kB.

**We had blamed the checkpoints, and most of the messages were not theirs:** 44 checkpoints to 49 nodes are 2,156 of the 39,463. The rest
were heartbeats and small commands, mainly two for each merge. That ruled out two options, which were only reasoned about:
- *Checkpoints that name a manifest.* It does nothing for the merges, and repair and collection would have to read manifests to know the files.
- *The leader's push says where to fetch a large entry.* It saves bytes, and no messages.

So the leader pushes commands to eight nodes, and each other node waits at a node before it for whatever comes next (`consensus/relay`, ab0e22f).
Having relays push would have needed the leader's bookkeeping for followers in every node. Heartbeats still go straight to all, and tell the
leader where each node is. It pushes to a node that says its relay has failed, or that lacks what was committed a heartbeat ago. So a bad relay
delays a command by about half a second. Up to nine nodes, nothing has changed.

**It did not make a night on 50 nodes quicker here.** Three runs in turn, on 12 cores of a busy machine, gave nights of 5.5 to 7.1 s before
and 5.6 to 7.7 s after; the runs of the table took 8.0 and 7.1 s before, and 9.4 and 9.1 after. All nodes shared those cores, so work that
the leader hands on is not saved. It was not timed on separate machines. Reads still ask the leader, which is linear: each node has only a
few such calls under way.

Most fault scenarios have too few nodes for a relay. So the suite was also run on a throw-away build with a fan-out of one, where the nodes
form a chain: 36 of 36 with seed 90533. The real build passed 36 of 36 and the three heavy scenarios, of ten nodes, with seed 90417.

## Measured
One machine of 32 cores and 125 GiB that others were using, at about 0886706, once each. Each node had one worker and two runtime threads,
counted as a machine, and kept its data in memory. The run is 100,000 generated triples in 43 rounds; all gave 227,535 triples, in one attempt.

| nodes | `init` | idle, of a core: leader | others | draining all but 35, one by one | nodes in the run | the run | a killed leader is noticed |
|---|---|---|---|---|---|---|---|
| 50 | 0.8 s | 3% | 0.5% | | 50 | 9.3 s | 2.3 s |
| 90 | 1.2 s | 5% | 0.5% | | 90 | 14.3 s | 2.3 s |
| 200 | 0.8 s | 8% | 0.5% | 0.8 s | 35 | 2.4 s | 2.0 s |
| 400 | 1.5 s | 17% | 0.5% | 4.2 s | 35 | 5.6 s | 2.1 s |
| 1,000 | 3.1 s | 38% | 0.5% | 26.7 s | 35 | 7.1 s | 2.1 s |
| 2,000 | 15.4 s | 35% | 0.4% | not finished | | | |

**What gives way first is the dataflow's threads**, two in each member for each other member. With 90 members the machine had 18,000 of
the 32,768 that it allows, so larger attempts were not tried, and the further nodes were drained: they follow the catalog but do no work.
The catalog and the heartbeats held 1,000 nodes, with nobody wrongly called down. With 2,000 all came up and took a batch, and the trial
was stopped because the machine's free memory fell below 40 GB.
