# The first measurement of 0.6

Nights of whole dumps now run from start to finish, and disks, backups, rebuilds and diffs meet their bounds. **A night's CPU misses its bound, as dumps and as patches. A small update has become dearer than in 0.5, and takes two to three times as long on the larger graph.**
Every answer was right, every fingerprint agreed, and no night of dumps became a rebuild.

## Method
Release builds of 0f61825f and of cb474036 (0.5), on a virtual machine of 32 cores (AMD EPYC) and 128 GiB that ran nothing else. 0.5 always went first.
**Four benchmarks ran side by side,** each on eight cores and ports of its own. They shared the disk, the caches and the memory's bandwidth, so times are noisier than they would be alone.
The host was busier in the first group, where the machine's cores waited 120 s for it in all, against 4 s in the second. The two benchmarks of dumps ended after 460 s of the first group's 740.

Each line ran as `taskset -c CORES python3 -m benchmarks.LINE --binary NEW --baseline OLD --folder FOLDER --port PORT`, with the scripts of 0f61825f.

| group | cores | line |
|---|---|---|
| 1 | 0-7 | `dumps --shapes named --triples 20M --nodes 4 --nights 10 --seed 31` |
| 1 | 8-15 | `dumps --shapes blank --triples 20M --nodes 4 --nights 10 --seed 31` |
| 1 | 16-23 | `night --triples 30M --seed 31 --nights 4 --cluster 4 --cores 8 --repeats 3` |
| 1 | 24-31 | `night --triples 30M --seed 31 --nights 4 --cluster 1 --cores 8 --repeats 3` |
| 2 | 0-7, 8-15, 16-23 | three times `night --triples 60M --seed 31 --nights 4 --cluster 4 --cores 8 --repeats 1` |
| 2 | 24-31 | `night --triples 60M --seed 31 --nights 4 --cluster 1 --cores 8 --repeats 1` |

## Nights of whole dumps
Each shape ran **once**. The unit is 0.5's plain first load, the lesser of one before the nights and one after. That was 33.4 and 29.7 CPU s without blank nodes, and 34.2 and 34.4 with them.

| | `named` | `blank` | must | aim | |
|---|--:|--:|--:|--:|---|
| CPU of the dearest night, over the unit | **0.79** | **0.84** | 0.5; 0.7 | 0.3; 0.4 | **both missed** |
| the same, ns for each delivered triple | 1,095 | 1,337 | | | the limit is about 500 |
| nights that became rebuilds | 0 | 0 | 0 | 0 | met |
| disks after night 10, over the unit's | 1.23 | 1.28 | 1.5 | 1.25 | met; the aim by `named` |
| a backup after night 10, over the first | 1.22 | 1.28 | 2.5 | 1.3 | aim met |
| a rebuild after night 10, over one after none | 1.10 | 1.28 | 1.3 | 1.1 | met, by `blank` narrowly; the aim barely by `named` |
| rows in `diff`, over the true difference | 1.00 | 1.34 | 2 | 1.1 | met; the aim by `named` |
| CPU of the first release, over the unit | 1.18 | 1.07 | | | |
| CPU of the dearest night as a patch, over the unit | 0.55 | 0.47 | | | |
| disks after ten patches, over the unit's | 1.24 | 1.12 | | | |

*Sending* is the CPU of the senders and the nodes until `ingest` returns. The patches have no blank nodes, and ran once beside each shape.

| night | `named`: s | CPU s | sending | MB | rows | `blank`: s | CPU s | sending | MB | rows | as a patch, CPU s |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 | 5.8 | 34.9 | 15.3 | 898 | | 6.4 | 36.5 | 17.5 | 993 | | 36.7, 36.4 |
| 1 | 3.1 | 17.7 | 15.1 | 920 | 649,583 | 3.5 | 20.6 | 17.5 | 1,022 | 871,689 | 8.1, 8.0 |
| 2 | 2.9 | 17.4 | 13.9 | 940 | 662,303 | 3.8 | 23.8 | 19.3 | 1,049 | 877,369 | 8.6, 8.9 |
| 3 | 3.3 | 19.5 | 15.9 | 961 | 654,745 | 4.1 | 24.8 | 20.5 | 1,077 | 869,923 | 9.3, 9.9 |
| 4 | 3.8 | 21.4 | 17.4 | 982 | 663,513 | 4.4 | 26.1 | 21.6 | 1,105 | 881,327 | 10.1, 10.7 |
| 5 | 4.0 | **23.4** | 18.1 | 1,007 | 1,365,462 | 4.7 | **28.6** | 22.0 | 1,137 | 1,584,516 | 10.8, 10.9 |
| 6 | 3.8 | 21.4 | 17.0 | 1,029 | 671,053 | 4.4 | 25.9 | 21.9 | 1,166 | 895,465 | 8.5, 8.6 |
| 7 | 3.7 | 21.8 | 17.7 | 1,050 | 672,723 | 4.6 | 27.1 | 22.0 | 1,195 | 891,017 | 10.0, 10.0 |
| 8 | 2.6 | 15.1 | 12.2 | 1,071 | 670,667 | 3.7 | 22.5 | 18.1 | 1,223 | 898,395 | 8.0, 8.0 |
| 9 | 3.5 | 20.8 | 17.0 | 1,092 | 675,551 | 4.0 | 24.3 | 20.0 | 1,251 | 898,161 | 11.2, 11.3 |
| 10 | 3.5 | 20.0 | 15.2 | 1,116 | 813,570 | 4.7 | 26.8 | 21.6 | 1,283 | 1,040,628 | 16.1, 16.1 |

| CPU s | `named` | `blank` |
|---|--:|--:|
| the first release, on the cluster that was then rebuilt | 36.9 | 39.2 |
| a rebuild after no night; after night 10 | 22.5; 24.7 | 22.2; 28.4 |
| a fresh plain load of night 10 | 35.5 | 37.1 |

- **Sending is 76 to 85% of every night,** so the next gain lies there, and not in the run.
- The choice of unit does not explain the miss. Over the dearer one `named` has 0.70, and its cheapest night has 0.51 of the lesser.
- Night 10 costs 16.1 s as a patch in both runs, but as a dump only about 5 s follow the sending. We have not found out why.

## Real nights, over 0.5
Each cell has every turn, and the median in bold. The three turns at 60 million ran at the same time. An update always runs on four nodes of one worker, whatever the nights had.

| | 30M, one node | 30M, four nodes | 60M, one node | 60M, four nodes | must | aim | |
|---|--:|--:|--:|--:|--:|--:|---|
| a night's CPU | 0.83, **0.78**, 0.75 | 0.91, **0.95**, 0.99 | 0.88 | 0.91, 1.01, **0.98** | 0.5 | 0.3 | **missed** |
| a night's time to its version | 0.80, **0.71**, 0.69 | **0.85**, 0.81, 0.93 | 0.78 | 0.86, 0.90, **0.86** | 0.6 | 0.4 | **missed** |
| one update's CPU | 1.09, **1.18**, 1.40 | 1.54, 1.04, **1.45** | 1.95 | 1.87, **1.70**, 1.62 | 0.5 | 0.25 | **missed, and worse than 0.5** |
| a first run's CPU | **0.91**, 0.93, 0.88 | 0.94, **0.92**, 0.84 | 0.95 | 0.91, **0.90**, 0.90 | 1 | 0.75 | met |
| a first run's time | 0.76, 0.95, **0.88** | **0.91**, 0.98, 0.85 | 0.83 | 0.81, **0.87**, 0.87 | | | |

Both builds took as many rounds in every turn. At 30 million that is 87 a night, in which 0f61825f made 345 to 394 exchanges in its first turns. Release 0.5 reports none, so they have no ratio.

| graph, nodes, turn | build | first run, CPU s | s | nights 1 to 4, CPU s | s |
|---|---|--:|--:|--:|--:|
| 30M, 1, 1 | 0.5 | 47.6 | 8.23 | 9.3, 8.0, 8.8, 8.3 | 1.59, 1.31, 1.69, 1.31 |
| | new | 43.2 | 6.27 | 8.5, 6.7, 5.7, 7.9 | 1.51, 1.04, 0.94, 1.31 |
| 30M, 1, 2 | 0.5 | 43.4 | 6.28 | 10.3, 8.3, 8.3, 9.4 | 1.89, 1.35, 1.49, 2.01 |
| | new | 40.3 | 5.98 | 7.7, 6.2, 6.7, 7.8 | 1.25, 1.09, 1.06, 1.32 |
| 30M, 1, 3 | 0.5 | 44.2 | 6.36 | 9.8, 9.8, 8.9, 9.1 | 1.65, 2.41, 1.54, 1.56 |
| | new | 38.8 | 5.57 | 9.0, 5.6, 7.2, 7.0 | 1.56, 1.00, 1.29, 1.08 |
| 30M, 4, 1 | 0.5 | 62.7 | 9.28 | 13.5, 12.7, 13.7, 13.2 | 2.12, 1.98, 2.29, 1.90 |
| | new | 59.1 | 8.43 | 13.1, 12.6, 10.7, 12.1 | 1.94, 1.84, 1.56, 1.74 |
| 30M, 4, 2 | 0.5 | 57.8 | 8.04 | 13.8, 15.0, 15.9, 10.7 | 2.14, 2.34, 3.99, 1.62 |
| | new | 53.1 | 7.85 | 11.0, 11.1, 14.6, 15.9 | 1.65, 1.67, 2.15, 2.32 |
| 30M, 4, 3 | 0.5 | 58.9 | 8.36 | 15.1, 12.2, 13.1, 13.9 | 2.51, 1.91, 2.11, 2.11 |
| | new | 49.7 | 7.12 | 12.4, 13.4, 13.9, 14.2 | 1.87, 1.98, 1.94, 2.17 |
| 60M, 1, 1 | 0.5 | 84.9 | 14.09 | 11.3, 9.6, 9.1, 10.3 | 2.04, 1.55, 1.45, 1.55 |
| | new | 80.6 | 11.67 | 9.2, 8.6, 8.2, 9.4 | 1.34, 1.32, 1.15, 1.28 |
| 60M, 4, 1 | 0.5 | 108.4 | 16.89 | 15.2, 13.2, 14.0, 14.9 | 2.38, 1.97, 2.11, 2.12 |
| | new | 99.1 | 13.60 | 12.7, 13.3, 12.6, 13.4 | 1.77, 1.96, 1.76, 1.87 |
| 60M, 4, 2 | 0.5 | 109.5 | 16.83 | 16.8, 15.0, 13.8, 15.6 | 2.61, 2.31, 2.21, 2.26 |
| | new | 98.8 | 14.59 | 16.4, 15.2, 14.2, 15.6 | 2.40, 2.07, 1.92, 2.09 |
| 60M, 4, 3 | 0.5 | 109.4 | 16.67 | 16.5, 15.0, 14.4, 15.4 | 2.74, 2.36, 2.29, 2.28 |
| | new | 98.3 | 14.47 | 16.3, 15.0, 13.7, 14.9 | 2.28, 2.11, 1.92, 2.00 |

On four nodes a night's gain in CPU is within the spread of the turns.

## A small update has become slower
| graph | build | CPU ms | median insertion, ms | median deletion, ms |
|---|---|--:|--:|--:|
| 30M | 0.5 | 209, 205, 143; 158, 180, 136 | 49, 44, 30; 34, 38, 28 | 58, 53, 37; 41, 46, 35 |
| | new | 228, 243, 201; 243, 187, 197 | 70, 72, 64; 71, 58, 62 | 79, 83, 73; 83, 67, 70 |
| 60M | 0.5 | 131; 145, 155, 160 | 30; 31, 37, 37 | 36; 38, 45, 45 |
| | new | 254; 271, 263, 260 | 93; 99, 100, 100 | 105; 111, 105, 107 |

Before each semicolon stand the turns that followed the nights on one node. The new build was dearer and slower in all ten turns.
**Its time grows with the graph, and that of 0.5 does not:** an insertion takes about 65 ms at 30 million triples, and 98 at 60. That is about 1 ms more for each million.
**A cause, found afterwards:** to count what an update did, its partitions read only the blocks of quads that are as late as its batch. Stamps with a cause sort after all bare sequence numbers, and the wanted times began with a bare one.
So no block was passed over, for withdrawals too. They are now compared by their batches. That was not timed again.

## Not measured
- Dumps: a second and third turn, 17 bytes of memory a triple, ten times the size, shuffled files, real releases, DuckDB, and 0.5's own nights of dumps.
- Nights: the other three shapes and so the worst shape, hard nights, 17 bytes a triple, a cold night, differential dataflow, the queries' 99th percentile and the other rule sets. One node at 60 million had only one turn.
- What each change gains by itself, anything under failures, and separate machines.

The changes to deletions, without those to look-ups, are at 7c780640. Those to look-ups alone are at c55d43f0.
