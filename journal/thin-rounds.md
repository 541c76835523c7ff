# What a night waits for

## The problem
Savings of processor time had [not shown in a night](short-messages.md#where-that-leaves-the-nightly-job). Forty of its 44 rounds hold almost nothing, and took 20 to 30 ms each on 16 machines
and 63 on 50. We had blamed the network, and meant to checkpoint only every second one.

## Two measurements
**The floor.** A few dozen lines of C, in which each of 16 virtual machines sends 200 bytes to every other and waits for theirs, take 2.2 ms. Through one hub, or by rows and columns, they take as long.

**A trace.** A throw-away build of b31b6f9 logged when each worker entered and left each exchange. Milliseconds in a night of 8 million triples, on the same machines:

| | the exchange | the mean worker's work | the slowest worker's | even that one waits |
|---|--:|--:|--:|--:|
| a thin round's join | 8 to 15 | 1 to 2.5 | 4 to 11 | 2 to 3 |
| its insertion | 5 to 7 | 0.3 to 1 | 2 to 4 | 2 to 3 |
| sending the terms | 150 | 46 | 144 | 10 |

So **our exchange was already at the floor, and a round waits for whichever worker was disturbed**. With no segment written, the median round took 12 ms and not 20.

## What was built
Each row is from nights that took turns on the same 16 machines of 4 cores, and the answers after the last were right. Compare only within a row.

| | nights before, s | after |
|---|---|---|
| one file for a node's small segments (a4fa835) | 1.88 to 2.43, mean 2.08 | 1.77 to 2.10, mean 1.96 |
| memory that is touched ahead (0d888a7) | 2.29, 2.19, 1.93 | 1.98, 1.70, 1.78 |
| workers at the node's priority (233b936) | 1.98, 1.70, 1.78; beside queries 2.32, 2.37 | 1.66, 1.74, 1.67; 2.11, 2.26 |

On 49 machines with 1.5 billion triples, a thin round now takes 19 ms and a night 1.8 to 1.9 s, or 2.5 just after the first run.

### One file in place of 32
In each round a node made 32 files, and synced nine [bundles](bundles.md) that held them a second time. Now a bundle *is* the checkpoint of a node's small segments: one file, with one
backup, which the next round's replaces. A segment gets its own file when it has been merged to over 16 KiB, or at a fixpoint. The catalog hears of one file for each node, and not of one for each partition.

It also took code out. A bundle is an ordinary file now, so nothing has to be written again from it after a power loss, and `node/files/bundle` has gone.

- *A checkpoint for every second round* was our plan, and arithmetic ruled it out. The promise of three rounds would let a checkpoint overlap only one round, and it takes longer than that.
- *A log of each round's delta* would write less, but a resumed attempt would need forty files from each node. Writing all small segments again costs a fraction of a millisecond.
- *Small segments in the catalog* would need no files. But every node would get everybody's.
- At first the last round wrote each small segment as a file, and `finish` grew from 0.06 to 0.16 s. Merging them just before makes it 0.09.
  One night then no longer leaves a tiny graph anything to merge in the background, so two fault tests that wait for such a merge now publish more nights.

### Memory that is touched ahead
Clearing fresh pages was a quarter of a night's profile, and it is not the clearing. These virtual machines hand a page back to their host two seconds after it was freed.

| touching 500 MB, ns for a byte | huge pages | small |
|---|--:|--:|
| freed a second ago | 0.04 | 0.56 |
| freed four seconds ago | 2.9 | 2.7 |

So a worker stands still for 6 ms at each new huge page, and all others wait for it. Batches arrive before their run, however. While a large change arrives or waits, each node now starts its
reasoning process, which touches the memory that the run will need and frees it to the allocator when the attempt comes. A first run of 800 million took 38.3 s against 40.7, once each.

**The price** is that this memory is held from the upload until the run: 0.6 GB before a night, and at most a third of what reasoning may use. Touching it takes two
seconds, which is why it begins with the upload. On hardware of its own the gain should be far smaller; that was not measured.

### Priority
Workers had a low priority, so that queries come first. But then a woken worker also waits behind the threads that save the round before. Only a rebuild yields now.
We expected queries to suffer. Their 99th percentile during a night was 38 and 41 ms against 52 and 41, by the median of 16 clients.

### Smaller things
- Segments go to their backups while their own disk syncs them (d57ede0). First runs of few rounds had waited up to 3 s for round 0's checkpoint. It was not timed by itself.
- To fetch a hub's table, each partition looked up every hub, and their number grows with the partitions: 88 ms on 49 machines. Most can be in one partition only (85c0571).

## Rows and columns
On the 49 machines, nights took 1.80 and 1.88 s with [the grid](grid.md), and 2.40 and 2.23 without. The median round was 19 ms against 27.
