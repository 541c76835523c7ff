# Where a rebuild's time goes

A rebuild was to be 1.4 times as quick as in 0.1. With [graphs](graphs.md) it had become slower. The changes below bring it back to
about level, and **the goal is missed**.

## What the profile showed
480 million triples on 8 virtual machines of 4 cores, at a7eaf67, with one whole machine profiled. The first run took 44.6 and 45.9 s, and
0.1 took 47.9 s and 40.8 s for a rebuild. Loading took 17 s against 11.7, and the run shipped 13.1 GB against 9.2.

| share of the machine | |
|---|---|
| idle | 31% |
| the kernel clearing fresh pages, for the heap and the page cache | 10% |
| sorting | 8% |
| compressing and decompressing terms | 7% |
| finding terms in a partition's table | 4% |
| all the threads of the node and the network, some of which is counted above | 16% |

We had expected one bottleneck. There is none: no other function has 3%.

## The slow rebuild after nights
It took 30% longer than the first run, and we had blamed noise and merging. But the profiled machine did no more work, and only waited longer.
After a night the leader works out [what changed](what-changed.md), for which it may name every member of a giant clique. At 30 million
triples that and the merges took the nodes 3 to 8 s of processor time after the command had returned, where the night's reasoning took 2.5. It ran
at the workers' priority, beside the next run, and every barrier waits for the slowest machine. Now each of its steps waits up to 2 s
for the attempt to end (cf221f2). The price is that a report is late if the next run follows at once.
This explanation is inferred: the leader was not profiled, and the remedy has not been timed on separate machines.

## What paid
| change | |
|---|---|
| A table of terms that fetches the slots of many at once (c7edcae) | Waiting for memory was most of numbering. Alone it made the parser 10% *slower* on a random graph than `hashbrown`. |
| The parser cuts 16 lines before it looks up their terms (ec806ea) | Loading a random graph of 3 million edges: 2.44, 1.43 and 1.74 s against 3.08, 1.96 and 2.15, in pairs on one core. Nothing on LUBM, whose terms repeat. |
| Ids return as steps between sequence numbers, and full lists leave without a copy (c7edcae) | Not timed apart. |
| A radix sort in pieces of 512 KiB (38e10e5) | 1.4 times as quick within the engine. |
| A triple that is new skips the replay of its history, and the last portion of changes is not packed (360264b) | Netting fell from 3.2% of the engine's time to 1.1%. |
| Changes are sorted before they travel (360264b) | They pack 30 to 35% smaller, for about 2% more processor time. |
| Messages leave a MiB at a time, a chunk is sent ahead, and a node keeps freed memory for 10 s (395be1f) | Reasoned from the idle time. **Not timed on a network.** |

All of these but the parser's and the node's, and with the rotations below, against their parent. The engine ran as four processes of one worker over loopback, with graphs and no
disk, both versions side by side on a busy machine. Processor seconds of three pairs:

| | before | after | shipped, MiB | peak memory, MiB |
|---|---|---|---|---|
| generated, 12 million triples | 17.2, 15.4, 17.2 | 15.1, 13.1, 14.2 | 244 to 210 | 1,050 to 870 |
| LUBM(1), multiplied to 8 million | 6.4, 6.3, 6.2 | 5.0, 4.6, 4.8 | 105 to 84 | 670 to 465 |
| UniProt, multiplied to 4 million | 4.3, 3.7, 3.9 | 3.6, 3.0, 3.3 | 57 to 50 | 435 to 345 |

Against 0.1, on one quiet machine of 32 cores with 8 nodes of 4 workers, three runs in turn, and every answer checked:

| 120 million triples, without the yielding | first run, s | nights | rebuild | of which waiting for the one disk |
|---|---|---|---|---|
| 0.1 | 14.6, 12.5, 11.7 | 1.1 to 1.4 | 20.7, 14.3, 11.1 | 8.4, 3.3, 0.4 |
| now | 12.7, 11.7, 12.0 | 1.2 to 1.5 | 14.9, 13.6, 20.4 | 0.3, 0.3, 9.0 |

| 100 million, with it, and the data in memory | first run, s | nights | rebuild | of which loading | shipped, MiB |
|---|---|---|---|---|---|
| 0.1 | 10.5, 8.9, 9.5 | 0.68 to 0.85 | 10.5, 9.7, 9.7 | 2.4, 2.6, 2.4 | 1,950 |
| now | 10.0, 9.5, 9.1 | 0.70 to 0.81 | 9.7, 10.4, 9.8 | 3.3, 3.5, 3.1 | 2,470 |

Both also have that day's changes to joins. Joining and inserting now win what loading loses. `tessera reason` on one core there
is level too: 2.54, 2.37 and 2.38 s on LUBM against 2.61, 2.44 and 2.44, and 2.20, 1.94 and 1.98 s on UniProt
against 2.06, 2.01 and 2.00. So the gains may be larger on a busy machine, where memory is slower.

## The sort
Radix sorts had lost [four](segments.md) [times](speed.md). These were tried on entries as they arrive from real loads, in ns for each of 1.5 million,
beside the standard sort at the same moment. Only the last was committed.

| | standard | radix |
|---|---|---|
| by predicate, then from the highest digit down, ending in insertion | 37 | 29 |
| by predicate, squeezed into `u64`, then the standard sort | 21 | 15.5 |
| the same, then from the lowest digit up | 21 | 12.6, but quads do not fit 64 bits |
| from the lowest digit up, on only the highest bits that vary | 31 | 20 |

The last takes a few bits more than could tell the entries apart, and sorts again only the ties that are out of order. It needs no
knowledge of the fields, so rows and quads use it too. Splitting in place first keeps it in the cache, and spares it a second copy of a long list.

## What did not
- *Rotations instead of shifts* in packing blocks: 4.3% of the time against 4.5%, and unpacking 2.5% against 2.9%. Not committed.
- *Waves of 4 MiB*: 15.2 s against 15.0.
- *LZ4 for terms* on the wire takes half the time of zstd, which is 2% of the whole, but a fifth more bytes, and two thirds more on LUBM. Only its
  command was timed. On real machines loading grew with the bytes.

## What is left
1. The idle third. Copies of checkpoints compete with the workers, and could fill their waits instead, if that does not make a busy
   machine look like a hanging disk. Machines could take chunks as they get through them, rather than in fixed shares.
2. Graphs still cost about an eighth of the engine's time, and a barrier. Keeping quads with their subjects would spare a sort and a
   trip, but needs an answer for giant subjects.
3. Nights are untouched by all this. On those machines a worker computed for a quarter of a night's 2.9 s.
