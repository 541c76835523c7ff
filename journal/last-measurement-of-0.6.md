# The last measurement of 0.6

**The problem.** Most figures of 0.6 came from `fast` builds on a machine with a load of 100 to 450, once each. Dumps had never been timed with little memory or at ten times the size.
And one node of 512 MiB had not finished `benchmarks.night` in 180 s, which might have been a regression.

**The method.** Release builds of cb474036 (0.5) and of 0.6 ran on a fresh virtual machine of 32 cores, in two sittings of three turns. The first had the code of e0b35b16 and seed 6113, and the second that of ddfce6b9 and seed 7219.
A driver called the functions of the scripts in `benchmarks/`, up to eight side by side on four cores each. The input was made beforehand and lay in memory. The nodes shared one disk.
Each turn had a time limit, and *cut* marks what it ended. No answer was wrong, and no fingerprint differed.

## What went wrong
- **Cores of its own do not make a benchmark quiet.** The same first load by 0.5 took 42 CPU seconds while all eight benchmarks loaded, and 25 when most were idle. In the first turn the host also withheld 1,173 s of CPU, against 368 and 20 in the others.
  Every benchmark begins with 0.5, when the machine is fullest, which flatters 0.6. So the unit of the dumps is the lesser of one before the nights and one after, and a ratio with only the first unit is too good.
- **The time limits of the first sitting were guessed, and too short.** Checking the answers takes longer than the nights. The second sitting repeated what was cut.
- **The suite of rule programs cannot run 0.5,** which has no `--rules none` for the run that times the loading. The second sitting skipped that run for both.

## The first sitting
CPU is in seconds. Four nodes of two workers get dumps of 20 million triples.

| shape, turn | the units | ten nights |
|---|---|---|
| `named`, 1 | 46.5, cut | 20.4 21.5 19.8 24.4 23.9 22.4 23.8 22.1 23.3 17.6 |
| 2 | 41.7, 30.6 | 13.8 13.8 13.4 17.7 17.1 14.8 18.1 17.4 15.4 17.3 |
| 3 | 31.5, 27.4 | 17.5 17.7 16.5 21.8 23.2 17.5 15.3 15.0 18.1 18.8 |
| `blank`, 1 | 52.4, cut | 21.9 23.0 24.2 27.0 28.1 25.5 29.1 26.8 20.5 22.2 |
| 2 | 42.0, 25.4 | 16.2 15.5 15.7 15.9 21.9 19.4 17.6 19.1 16.8 19.7 |
| 3 | 33.1, 26.3 | 17.3 20.8 19.9 25.4 20.3 20.1 17.0 17.2 23.9 20.9 |

Only turn 2 of `named` reached its fresh load: disks 1.24, backup 1.22, rebuild 0.96, rows 1.00, at most 9.3 s and 1,710 MB for a night.
DuckDB, with four threads and 64-bit hashes of the lines, found night 1's 247,900 and 118,487 rows in 24.9, 24.2 and 23.9 CPU seconds, 6.8 s and 10.1 GB. It got plain text.

A cell below has CPU; seconds; the most MB of the nodes and the sender, without the page cache. No night was a rebuild.

| | turn | the unit | the first release | the nights |
|---|--:|---|---|---|
| 200 million, `named` | 1 | 449; 124; 5,562 | 393; 114; 5,605 | cut |
| | 2 | 348; 95; 5,612 | 289; 81; 5,688 | 137; 38; 1,475 and 109; 31; 1,586 |
| | 3 | 270; 81; 5,996 | 325; 97; 5,603 | 124; 34; 1,418 and 121; 33; 1,543 |
| 200 million, `blank` | 1 | 470; 132; 4,850 | 415; 112; 5,068 | cut |
| | 2 | 353; 95; 5,007 | 303; 83; 5,200 | 157; 43; 1,652, then cut |
| | 3 | 281; 81; 5,169 | 344; 98; 5,125 | 140; 38; 1,611 and 143; 38; 1,700 |
| 64 million at 17 bytes, `named` | 1 | 273; 109; 861 | 212; 70; 595 | cut |
| | 2 | 226; 116; 707 | 153; 72; 691 | 68; 38; 604 and 60; 22; 636, then cut |
| | 3 | 191; 93; 856 | 181; 68; 618 | 66; 36; 583 and 64; 34; 626 and 55; 18; 682 |
| 64 million at 17 bytes, `blank` | 1 | 259; 99; 750 | 208; 66; 599 | 72; 39; 577, then cut |
| | 2 | 209; 80; 722 | 148; 40; 643 | 73; 41; 610 and 69; 39; 649 and 72; 24; 669 |
| | 3 | 168; 76; 741 | 168; 59; 654 | 66; 34; 644 and 75; 36; 648 and 71; 36; 676 |

Nights of patches have the first run's CPU and seconds, and then the geometric mean of four nights, likewise.

| graph, nodes | | turn 1 | turn 2 | turn 3 |
|---|---|---|---|---|
| generated, 1 | 0.5 | 40.5 11.6 5.28 1.49 | 27.7 7.45 4.41 1.20 | 36.8 10.4 5.49 1.50 |
| | 0.6 | 27.9 7.60 4.34 1.39 | 27.4 7.03 3.64 1.12 | 32.6 8.54 4.04 1.23 |
| generated, 4 | 0.5 | 53.2 14.7 8.21 2.32 | 38.6 9.86 7.72 2.06 | 49.3 13.0 8.65 2.26 |
| | 0.6 | 39.3 10.1 7.42 2.14 | 39.5 9.71 6.07 1.76 | 40.5 9.92 6.44 1.82 |
| many cliques, 1 | 0.5 | 20.3 5.47 3.10 0.85 | 15.6 4.14 2.81 0.71 | 20.2 5.36 3.19 0.78 |
| | 0.6 | 14.3 3.60 2.75 0.75 | 14.5 3.77 2.30 0.62 | 15.5 3.93 2.60 0.71 |
| thousands of predicates, 1 | 0.5 | 16.1 4.53 1.97 0.53 | 11.3 3.17 1.57 0.42 | 15.9 4.43 1.81 0.49 |
| | 0.6 | 12.7 3.43 1.44 0.42 | 11.6 3.06 1.45 0.41 | 14.5 3.89 1.69 0.52 |
| deep classes, 1 | 0.5 | 22.7 6.05 1.25 0.38 | 18.5 4.68 1.06 0.32 | 24.0 6.08 1.23 0.36 |
| | 0.6 | 18.6 4.67 1.07 0.33 | 17.9 4.41 0.94 0.27 | 24.7 6.28 1.09 0.32 |

The three shapes on four nodes were cut before 0.6 had finished. A generated night took 313 to 324 exchanges.
One update took 131, 116 and 141 ms of CPU with 0.5, and 99, 86 and 104 with 0.6. Over differential dataflow, a night's CPU was 1.99, 2.17 and 2.07, and its time 2.8, 3.0 and 3.2.
An earlier build of 0.6 had 1.67 to 1.79 with another seed, and the two were not compared.

### One node of 512 MiB
It holds 30 million generated triples, with its page cache inside the limit. The two builds ran side by side, and changed cores at each turn. A cell has CPU; seconds.

| turn | | the first run | four nights together | the whole script, seconds |
|--:|---|---|---|--:|
| 1 | 0.5 | 99; 56 | 53; 44 | cut at 370 |
| | 0.6 | 100; 58 | 47; 51 | cut at 370 |
| 2 | 0.5 | 99; 52 | 40; 34 | 333 |
| | 0.6 | 94; 48 | 34; 28 | 332 |
| 3 | 0.5 | 73; 32 | 43; 26 | 296 |
| | 0.6 | 74; 32 | 37; 20 | 320 |

**So 0.6 is not slower with little memory.** The script needs five minutes with either build. Three quarters of that are the checks, two fingerprints and a rebuild, which were not timed apart.

## The second sitting
[BENCHMARKS.md](../BENCHMARKS.md) has its ratios. These are the figures behind them.

| dumps of 20 million, turn | the units | ten nights | most seconds; MB | the first release; a patch, over the lesser unit |
|---|---|---|---|---|
| `named`, 1 | 38.7, 25.5 | 15.0 14.2 16.5 15.6 17.7 16.4 16.1 16.0 16.6 18.7 | 5.5; 1,538 | 1.19; 0.18 |
| 2 | 34.3, 27.5 | 17.5 15.7 15.4 15.0 19.7 14.4 15.1 14.5 14.5 16.0 | 5.4; 1,568 | 1.20; 0.16 |
| 3 | 33.6, 24.3 | 17.4 17.9 17.9 16.8 17.2 15.8 13.6 14.8 15.4 15.3 | 5.2; 1,545 | 1.50; 0.18 |
| `blank`, 1 | 40.0, 23.0 | 17.9 16.1 18.4 16.5 21.6 16.9 18.1 19.7 17.8 20.2 | 6.0; 1,959 | 1.40; 0.19 |
| 2 | 34.0, 26.1 | 18.5 18.7 16.1 16.0 21.9 16.5 17.2 18.1 16.4 20.8 | 5.9; 2,039 | 1.34; 0.17 |
| 3 | 34.1, 25.5 | 20.2 19.9 21.4 18.3 20.0 16.6 18.0 17.5 17.4 17.9 | 5.9; 2,004 | 1.52; 0.18 |

The dearest night over the lesser unit is the harshest reading of a noisy machine. Over the greater unit it is 0.48 to 0.57, and 0.54 to 0.64 with blank nodes. Sending takes 12 to 15 of a night's CPU seconds.

| 64 million at 17 bytes, once | the first release | ten nights | MB on disk, first and last | backup | rebuilds, first and last |
|---|--:|---|---|--:|---|
| `named` | 159 | 53 59 60 64 69 57 66 60 58 64 | 3,170; 3,866 | 1.21 | 159; 204 |
| `blank` | 167 | 62 67 74 72 80 68 76 66 66 78 | 3,269; 4,167 | 1.27 | cut |

Each night's answers were checked. The time limit cut the comparison of fingerprints. Over the first sitting's least units, which had another seed, the dearest nights are 0.36 and 0.47.

| patches, four nodes | | turn 1 | turn 2 | turn 3 |
|---|---|---|---|---|
| many cliques | 0.5 | 31.3 7.86 4.98 1.28 | 26.4 7.39 5.55 1.39 | 27.0 8.12 5.60 1.40 |
| | 0.6 | 22.1 5.72 4.04 1.02 | 24.5 5.84 4.11 1.04 | 26.7 6.53 4.94 1.26 |
| thousands of predicates | 0.5 | 15.7 3.89 3.02 0.75 | 19.8 5.00 2.75 0.64 | 15.1 3.96 2.91 0.65 |
| | 0.6 | 15.9 3.97 2.47 0.66 | 18.5 4.64 2.67 0.63 | 16.2 4.04 2.53 0.64 |
| deep classes | 0.5 | 40.5 11.7 2.14 0.80 | 36.8 10.1 2.42 0.75 | 31.7 8.91 2.14 0.62 |
| | 0.6 | 30.9 7.86 2.00 0.59 | 34.8 8.74 2.36 0.53 | 38.2 9.84 2.48 0.56 |
| 64 million at 17 bytes: CPU of the first run; of each night | 0.5 | 155; 19 22 25 31 | 206; 24 27 26 32 | 187; 27 30 31 31 |
| | 0.6 | 147; 16 19 21 28 | 190; 21 21 22 28 | 193; 24 27 29 28 |

At 17 bytes, the final rebuild was cut for both builds, and the three shapes were not run.

| CPU seconds | turn 1 | turn 2 | turn 3 |
|---|---|---|---|
| 47c0cab, one node, 10 million: the first run; a night that only adds | 19.1; 1.20 | 22.0; 1.33 | 18.0; 1.31 |
| 0.6, with the same count of facts | 11.5; 0.90 | 11.7; 0.82 | 10.7; 0.80 |
| an export into a file in memory, 0.5; 0.6 | 24.5; 25.6 | 24.4; 25.5 | 25.1; 26.7 |
| `.nt.gz`; `.rdf.gz` | 1.42; 6.98 | 1.72; 6.85 | 1.85; 7.57 |
| `ingest --map`; Morph-KGC | 4.49; 27.3 | 4.18; 27.4 | 5.45; 30.7 |
| the unit of erasing, `named`; `blank` | 26.5; 24.3 | 27.5; cut | cut; cut |

The queries' generated half kept seed 77, since they name its terms. The scenes of failures have the generator's default seed.
Their attempts were 1 for `slow`, 3 to 4 for `moving`, 4 to 7 for `crashes`, 2 for `stops` and 22 to 34 for `rebuild`. In the third turn the host withheld 460 s of CPU.

## What is worse, and was not mended
These came out in the last minutes before the release, too late for a safe change to the engine. Only two rule programs were profiled.

- **Rule programs.** Over 0.5: `rule-chain` 1.18, `star` 1.15, `prefixes` and `moving-hubs` 1.10, `closure-idle-rules` 1.09, `tiny-first` 1.07, `closure-random` and `horst-restrictions` 1.06. The best had 0.68.
  Five more turns of the first five, on a busy machine, gave medians of 1.18 for `rule-chain` and 1.15 for `moving-hubs`, so those two are real. `closure-idle-rules` had 1.07 and `star` 0.98, and `prefixes` is too short to tell.
  In one profile each, `rule-chain` spends more in allocating and in opening cursors (`Cursor::new`, `Table::partition_point`, `Headers::at`), and `moving-hubs` in fresh pages and `Broadcast`. No symbol explains half of either gap.
- **A filter on languages** took 1.18, 1.18, 1.29 and 1.34 of 0.5's CPU in four of six turns, and was not among the four worst in the others. 7 to 15 queries were over 1.1 in each turn.
  The worst on one node were `union-join-large` (470 ms), `join-on-object` (38 ms) and `number-top` (48 ms). None of them was as bad in another turn.
- **An export** costs 4 to 6% more than 0.5's. [An earlier measurement](in-and-out.md) on a busy machine had 0.80 to 0.99.
- **RDF/XML** costs 4 to 5 times N-Triples, where [a smaller file](staging.md#measured-together) had given 2.4 to 3.0.
- **A slow node** made the cluster refuse 326 and 473 reads in two turns, and overload left 60 to 66% answered, and 34 to 38% in its first three seconds.
  [An earlier build](earlier-figures.md#a-night-under-failures) had at most one refusal and 70 to 74%, and better times under crashes, but refused reads there. The two builds were not run in turn.
