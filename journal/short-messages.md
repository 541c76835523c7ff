# Short messages, and what else loading loses

## The problem
With the same load on each machine, loading took 48 s on 200 machines and 20 s on 16. [Slow machines](slow-machines.md) explain some of that. But a worker also
divides what it sends among all partitions, so its messages shrink as the cluster grows: on 200 machines a night's hold about 60 entries, of 25 predicates.
They travelled as sorted runs, which have a header and a checksum for each predicate.

## Entries as columns (acae0cf)
One worker's share of a night of 12 billion generated triples, with made-up ids, divided among so many partitions. Bytes for an entry, and ns to pack and unpack it:

| partitions | 256, as on 16 machines | 800 | 3,200, as on 200 |
|---|---|---|---|
| as a sorted run | 7.3, 32 | 9.3, 42 | 15.2, 140 |
| **as columns** | 5.6, 29 | 6.3, 34 | 7.7, 94 |
| the same for a whole wave of a first run: run; columns | 6.0; 5.0 | 6.7; 5.7 | 8.6; 6.4 |
| the terms beside them, bytes each: night; first run | 14.9; 13.0 | 18.4; 14.2 | 26.3; 17.5 |

A message is never searched, so it can hold the step from each key to the next. Quads were stored in such columns already, and the two share the code.
In a real first run with 64 partitions the entries shipped fell by 19%. **The gain in time on 200 machines has not been measured.**

Terms suffer in the same way, and still do. One message for each worker, and not each partition, would bring 26 bytes down to 18.

We first tried to see this in a real run, with 3,200 partitions on four workers. It did not finish in two minutes, and says nothing of a large cluster.

## Where a first run goes
500 million triples on 8 virtual machines of 4 cores, at 94c1c16: 40.9 and 41.8 s, against 41.2 for 0.1. One machine's processors, in the first of those:

| | share |
|---|---|
| idle | 20% |
| the kernel clearing fresh pages: half for the workers' heap, half for the page cache | 13% |
| sorting | 8% |
| the tunnel between the virtual machines | 5% |
| compressing terms, for the wire and the disk | 4% |
| packing runs | 3% |

The first round, which loads, takes 19 s and ships 10.6 of the run's 12.9 GB. Even the busiest machine is idle for a sixth of the run.

| tried | |
|---|---|
| Eight workers on four cores, so that the system evens out their work | 40.3 s, and nights of 2.3 to 3.6 s against 1.8 to 2.1. |
| An allocator that never gives memory back | 37.8 s, and on 16 machines 47.7 against 51.1, once each. But the peak rose from 4.3 to 5.0 GiB, which a run at its budget cannot spare. |
| Splitting the messages that arrive by binary search, as they are sorted already, in place of quicksort's passes | In a test of the sort alone: 20 ns an entry against 27 with messages of 8,000, but 34 against 26 with the 300 of a large cluster. Not committed. |
| Keeping quads with their subjects, to spare a trip and a sort | Not built. It would save about 6%, but one worker would sort all the quads of a giant subject. |

## Where that leaves the nightly job
[figures-of-0.2.md](figures-of-0.2.md) has the runs on 16 machines at ebeef50 and 04d3e34. On the same machines 29ef0f3 took 44.7 s for the first run, 3.1, 2.5 and 2.4 for its nights, and 17.8 to delete 0.5%.
So **an ordinary night and a first run are as they were**, for all that has been changed. Deleting is 1.5 times as quick, and a night with dependent equalities 1.8 times as quick as in 0.1.

Savings of processor time do not show, because a worker computes for less than half of a night. Two things would:
- **Thin rounds** are 1.2 s of a generated night's 2.6, and 4.4 s of a deletion's 12.5. A checkpoint after every second one would keep the promise of three rounds, if the round after that waited for it.
  From the times [with and without segments](slow-machines.md#what-is-left-of-a-small-round) we expect an eighth of a night.
- **Quads** are why LUBM, which has four rounds, is a third slower than in 0.1: loading takes 11.3 s against 6.9, and the run ships 16.4 GB against 11.0. Nearly every triple is added once, to one graph.
  An asserted entry has no birth, so that column could name its batch, and only the other triples would need quads. That was not built, but [something simpler was](loading.md).
