# Thin rounds on many machines

## The problem
[On 200 machines](two-hundred-machines.md), 941 thin rounds took 828 s. The median worker was busy for 35 ms of each, but its machine computed or sent for 190. Near the end, rounds waited up to 120 s for a saturated leader.
`benchmarks.thin_rounds` showed where that goes. It has 300 chains, so every node has a triple or two in each round, and a round has two exchanges. For each node and round:

| nodes | 8 | 32 | 100 |
|---|--:|--:|--:|
| **a first run,** packets: before; now | 21; 22 | 82; 10 | 347; 15 |
| wake-ups | 101; 112 | 307; 70 | 880; 91 |
| the reasoning process, CPU ms | 3.7; 3.0 | 9.5; 2.0 | 24.3; 2.1 |
| the node, CPU ms | 2.8; 2.5 | 2.5; 2.4 | 7.1; 5.1 |
| the busiest machine, CPU ms | 8.1; 6.8 | 16.3; 6.6 | 49.8; 14.2 |
| **a later run,** packets | 21; 22 | 29; 10 | 60; 14 |
| wake-ups | 105; 110 | 129; 70 | 231; 90 |
| the reasoning process, CPU ms | 3.4; 3.0 | 4.6; 2.0 | 6.2; 2.1 |
| the node, CPU ms | 2.7; 2.5 | 2.5; 2.5 | 5.3; 4.3 |
| the busiest machine, CPU ms | 7.8; 6.8 | 11.5; 6.8 | 23.3; 12.5 |

Before is 21f3c8a3. Both are `fast` builds, once each, on a machine that other work overloaded, so the counts are good and the times are not. Eight nodes use none of what follows, and show the noise.
The rows of the reasoning process are the tree's gain alone.

On a quiet machine of 32 cores, 58a1392e and 4fa8596d took three turns each. Milliseconds for a round, with its wait for checkpoints:

| | before | now | of which waiting, now | the node's CPU: before; now |
|---|---|---|---|---|
| 100 nodes, a first run | 101, 96, 105 | 35, 34, 35 | 10 to 12 | 4.5 to 5.1; 5.2 to 5.6 |
| a later run | 41, 40, 41 | 34, 33, 34 | 14 to 17 | 3.6 to 4.1; 4.0 to 4.2 |
| 32 nodes, a first run | 14.1, 16.8, 14.2 | 12.8, 12.3, 12.4 | 3 | 1.9 to 3.4; 4.8 to 5.1 |
| a later run | 9.5, 12.1, 11.7 | 11.7, 11.1, 11.8 | 3 | 1.9 to 3.8; 4.3 to 4.7 |

So where the grid was in use, 32 nodes gain no time. **And the changes to checkpoints show no gain in the nodes' CPU here, but a loss.** A profile on the busy machine has the kernel's look-ups of file system blocks and its locks first, and nothing of ours over 1%.
With the files in memory, 32 nodes each take 1.4 to 1.6 ms before and 1.4 to 1.5 now, in two turns. So the loss is the shared file system's, in which bundles now come and go faster. The leader's own gain was not timed by itself.

## The end of an exchange
A first run connects all to all, so that large messages cross once. But then timely's report of progress goes from each process to each other in every exchange: 199 packets out and in, and a thread to wake for each.

| option | |
|---|---|
| The grid for first runs too | Every byte of the heavy rounds would cross twice, and a thin exchange still costs each node 54 packets. |
| Choose the way for each round, by the last one's counts | One triple of schema can bring half the closure, which would then pass the root. |
| End exchanges on a tree, send data directly, and wait until the counts agree | The tally would be the only check, where it is the second. |
| Frames of our own between routers | [Gives up a fixed point of the design.](costs-that-grow.md#threads) |
| **Both ways, each with timely's clock, and the grid's stands still until somebody needs it** | Built (`engine/dataflow/tree`). |

Each router decides alone, from the bytes that it holds. If they are few, they go up the tree with its closing. If not, it declares the exchange *wide*, and all then move the grid's clock too. Nothing is predicted.
One number says how far exchanges are wide, so an exchange before a wide one may be taken for wide as well. That only costs packets.

- Timely sends progress to all members of a computation. So a parent and its 14 children as one computation would cost 210 links, and each edge is one by itself.
- The tree has two levels below its root, up to 273 processes. By our count its latency is about that of the grid: 30 packets one after another and four trips, against 27 and two. **The gain is that nine machines in ten send one packet,** so a slow one matters less.
- A process may send 16 KiB along the tree in a first run, and 4 to 8 in a later one. A message for all counts several times. Those limits are estimates, and were not varied.
- Closings always take the tree. In a first run each node had added up 200 of them, with 200 counts in each.

It costs up to 17 more links on a parent, and a wide exchange two more packets for each node.

## Checkpoints
The promise of three rounds stays, so a checkpoint cannot go by time: [that only rewords it](one-checkpoint.md#options).

| built | before | now |
|---|---|---|
| Members report through *gatherers* | 200 calls to the leader for a checkpoint | 15 |
| A bundle that has not changed is kept | each member made two files and synced each twice; every node recorded and forgot 200 | only members with news do. The benchmark has none without, so this was not timed. |
| A member tells of its disk only when that has changed by a 64th of its room | 400 calls a second to the leader, each of which woke the coordinator | none in thin rounds |
| The files to delete [come from a difference](counting-by-holders.md) | every member went through all files of its attempt | |

| not built | |
|---|---|
| Let workers go on once the leader has all reports, before the commit | If the leader then dies, five rounds are redone. |
| Save every round again, so that a save overlaps two | A round of `r` and a save of `L` then take (r + L) / 3, and not (r + L) / 2. But each save disturbs every worker, and the round waits for the unluckiest. It needs real machines to decide. |
| [A log for each member, and no commit](one-checkpoint.md) | It is still what would take the leader out of a thin round, and it changes recovery. |
| A command with only the changed bundles | The whole list is 8 KB among 200, and is sent to eight nodes. |

On 48 machines of one core, c75df4cb took 43 to 66 ms for a night's thin rounds of four exchanges, and no worker waited for a checkpoint. 21f3c8a3 had taken 100 to 200, but on other machines, and with four times the data.

**Whether a thin round on 200 real machines now takes under 0.1 s has not been measured.** We expect 50 to 90 ms, of which the checkpoint's latency is the larger part.
