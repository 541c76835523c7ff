# A first run's CPU, stage by stage

## The problem
From the first byte until the nodes were idle, a first run took 1.3 to 1.5 times less CPU than with 0.3. It had to take 2 times less.
**This work reached 1.65, so that target is still missed.** The time is 1.95 times shorter, which meets its target of 1.7.

A profile by function showed nothing above 3.3% but the clearing of pages, because all vector code has one name. Building with
`-Cforce-frame-pointers=yes -Csymbol-mangling-version=v0` gave a tree of calls, in which no stage had more than 12%. So no single change could do it.

## The result
0.3 (be36735e) against all the changes of the next table, on a quiet machine of 32 cores. Both were release builds, and took three turns each.
There were four nodes of two workers, and 16 million triples of each shape, with seed 79. LUBM was LUBM(1) renamed for 160 universities.
The steps were those of `benchmarks/first_byte.py`, but a shape's wait for idle nodes overlapped with the next shape's run. Every answer was right.

| median (worst), s | CPU: 0.3 | now | ratio | time: 0.3 | now | ratio |
|---|--:|--:|--:|--:|--:|--:|
| generated | 46.0 (50.5) | 28.5 (29.2) | 1.61 | 5.72 (6.06) | 3.13 (3.20) | 1.83 |
| taxa | 64.5 (71.1) | 39.8 (41.5) | 1.62 | 7.30 (7.70) | 3.94 (4.03) | 1.85 |
| cohort | 39.7 (47.1) | 22.9 (23.9) | 1.73 | 4.88 (5.72) | 2.38 (2.40) | 2.05 |
| xrefs | 52.5 (55.9) | 30.0 (31.3) | 1.75 | 6.01 (7.94) | 2.95 (3.02) | 2.04 |
| signal | 47.0 (50.7) | 31.9 (32.0) | 1.47 | 6.01 (6.71) | 3.17 (3.19) | 1.90 |
| lineage | 70.4 (76.5) | 42.0 (46.3) | 1.68 | 7.81 (8.33) | 4.50 (4.67) | 1.74 |
| LUBM | 28.3 (29.1) | 16.7 (16.9) | 1.69 | 4.22 (4.29) | 1.82 (1.85) | 2.32 |
| **geometric mean** | | | **1.65** | | | **1.95** |

## What each change gained by itself
Milliseconds of samples in the functions that it changed, for 16 million generated triples, out of 32,000. Each figure is from one profile
on a crowded machine. Stages that had not changed took between 6% less and 17% more in the later profile, so small gains are uncertain.

| change | before | after |
|---|--:|--:|
| Merges go from columns to columns, and merge in pairs from both ends (`store/sorted_run/merge`) | 2,290 | 1,290 |
| Joins as a whole, by the three changes below | 4,130 | 3,230 |
| - the filter of sent triples rests, and stretches with one base go as a whole (`candidates/filter`) | 1,000 | 320 |
| - a rule with one atom is projected in bulk (`join/projection`); a table has a bit filter, and is asked without a call | not told apart | |
| Twins are dealt straight into strips, and hubs are found without a branch (`algorithms/id_set`) | 840 | 540 |
| The same set for the broadcast tables, which now read words | 250 | 80 |
| Long operations of a chunk are sent as words (`load/graphs/alike`) | 660 | 570 |
| Terms are unpacked into a fixed buffer: the loader's part | 750 | 590 |
| The cutter first tries the frame that came next last time | 540 | 470 |
| `twox-hash`, which inlines, for the rows' hashes | 480 | 380 |
| Flipping counts and deals words in two passes (`store/tuples/flip`) | 670 | 640 |
| A client's thread makes all its chunks in the same memory: page faults | 1,200 | 1,400 |

`twox-hash` also checksums files, with AVX2 where the processor has it. Rows travel as columns. Neither was timed by itself.
`twox-hash` has [since gone](one-of-each.md#xxh3).
Two later changes are in no figure here: a reader merges its stretches as merges do, and a merge copies the blocks of a predicate that only one run has.

## Wrong guesses
- **The filter did nearly nothing in the large rounds.** It dropped 1 to 2% of the candidates there, and most of them in some thin rounds. Half of its time was one cache miss.
  To switch it off by turns would not do, since a cold filter finds no repeats. A sample by hash has all of a triple's repeats or none.
- **Unpacking terms did not suffer from branches,** as [we had supposed](packed-terms.md). A function that was not inlined returned a record through memory,
  field by field, and the wider read of it stalled. `perf annotate` showed that in a minute.
- **Fresh memory looked like 11% of the run.** That machine gives freed pages back to its host, so each huge page is a fault there too. On the quiet machine,
  clearing pages was 0.9% of the samples. Reusing the client's lists showed no gain: with four or five chunks for each thread, the first is most of the cost.
- Flipping was not slow because of its 128-bit arithmetic. Without that it takes as long.

## Settings that gained nothing
CPU seconds for 6 million triples. The five clusters of a row ran at once on the same four cores, once, so a difference of 5% means nothing.
The first column is from before this work, and the others also have that day's other changes. The bytes that the engine ships rose by at most 1.1%.

| | c0fa6052 | now | only segments under 128 KiB merge in a run | bundles take segments of 64 KiB | waves of 4 MiB |
|---|--:|--:|--:|--:|--:|
| signal | 16.8 | 15.0 | 15.8 | 14.8 | 16.2 |
| lineage | 24.2 | 21.5 | 20.7 | 22.8 | 21.3 |
| generated | 16.5 | 15.1 | 14.5 | 14.6 | 15.6 |

The larger bundles also wrote 19 to 31% more.

## `tessera reason` against 0.3
All 40 workloads of `python3 -m benchmarks` gave their counts. Our build had the `fast` profile and frame pointers, and 0.3 was a release build.
By geometric mean ours took 0.91 of the CPU. Seven took over 5% more CPU in one run. Six of them were run again three times, old and new at once on one core. `tiny-last` is like `tiny-first`, which then was no slower.

| user time over 0.3's, median | before | after | what changed |
|---|--:|--:|---|
| rule-chain | 1.11 | 0.83 | Merges copy blocks, a reader's cursors are not copied, and few IRIs are compared with the built-ins letter by letter. |
| prefixes | 1.09 | 1.00 | It takes only 0.1 s. |
| cycle-4 | 1.05 | 1.04 | An intersection does not copy its shortest list first. |
| cycle-5 | 1.11 | 1.07 | The same. |
| horst-predicates | 1.11 | 1.14 | It was 1.22 at c0fa6052. |

**The last three are still slower,** and how much of that is the build is not known. In the cycles, the dearest instructions are cache misses in the broadcast tables.
`horst-predicates` has very many short blocks, and each pays the fixed costs of columns. Unpacking a predicate's last block as a whole (f0bbfbad) gained nothing there, and was taken out again.

## Against the limits
Nanoseconds for a generated triple, from the later profile. The limits are those of the best kernels that we could write for each stage, on another machine.

| stage | now | limit |
|---|--:|--:|
| the client reads the file twice, and hashes it for its id | 85 | 85 |
| parsing | 140 | 115 |
| checking chunks, and their two hashes | 115 | 10 |
| encoding chunks, and shipping terms | 170 | 116 |
| numbering, and dictionaries | 115 | 47 |
| quads | 125 | 12 |
| sorting, anti-join, twins, packing, exchange | 250 | 134 |
| joins and equality | 255 | 194 |
| merges | 90 | 0 |
| files, sockets, consensus, fresh pages, copies | 615 | 60 |

## What is left, largest first
- **The nodes' time in the kernel is 12 to 20%,** and follows the rounds more than the bytes: signal has twice as much as cohort. A segment of over 16 KiB gets
  two files, each synced, and most are merged away a few rounds later. One file for all that a node writes in a round would spare that. It changes the catalog, and was not begun.
- **Quads** are sorted at both ends, and packed once more before they borrow their triples. Only labels on the entries themselves would remove that.
- **A chunk's terms are unpacked three times,** and hashed three ways at the node. Two of those hashes are fixed by saved batches.
- Free text is still compressed three times. Sending it plain would save about 2%, but the bytes between nodes have no room for it.
- `curl` and compressed files still go as text. We did not change that: the node then parses once and checks nothing, so chunks would mostly move the work to the client.
- Sets of classes stored once were not begun.
