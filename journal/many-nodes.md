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

**Not changed:** every node has the whole catalog, and the leader sends each command to each node. So anything that all nodes propose
one after another costs the square, as the draining below shows. A checkpoint names every partition that changed, and partitions grow with
the workers until there are 4,096. By estimate that is 70 KB a round for each node at most: 14 MB from the leader at 200 nodes. Relaying
through other nodes would spread that; it was not built. The dataflow has a socket between each two members by design.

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
