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
