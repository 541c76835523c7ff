# The fourth measurement: release 0.4

[The third](third-measurement.md) left many targets that had been measured only on a crowded machine, or at a small size. This one takes them to a machine of 32 cores (AMD EPYC, 128 GiB),
with release builds. [BENCHMARKS.md](../BENCHMARKS.md) has the commands.

## Against the targets
Ratios are against 0.3 (be36735e) unless the row names something else.

| target | must | measured | commit | |
|---|---|---|---|---|
| first run's time, 100 million | 1.7× quicker | 1.69× (1.57 at worst); 2.05× against 47c0cab | e17a4483 | **missed**, narrowly |
| the same, six shapes | 1.7× | 1.65× on 9 cores; 2.02× on 32 in the third measurement | e17a4483 | **missed** on 9 cores |
| first run's CPU | 2× less | 1.64×; six shapes 1.66× | e17a4483 | **missed** |
| dense first run's time | 2× quicker | 3.3× (3.0 at worst) | e17a4483 | met |
| disk at rest; fullest when dense | 0.65; 0.55 | 0.60; 0.39 | e17a4483 | met |
| bytes between nodes | 0.65 | six shapes 0.58; dense 0.62; 100 million 0.66 | e17a4483 | met by the mean |
| one of twelve at half speed; killed | 1.2× | 1.09×; 1.02 and 1.13×, over the better even run | babbd91e | met, in single runs |
| nights with ample memory | none slower | 100 million 1.00; shapes 0.72 to 1.09 of the time | e17a4483 | **missed** on generated and cohort |
| dense night: time; CPU; bytes read | 2.5×; 3×; 2× | 5.3×; 3.7×; 16× (night 1 only) | e17a4483 | met |
| deleting 0.125%; 0.5%, over adding back | 2.5×, no rebuild | 0.83×; 2.0× | e17a4483 | met, in one run |
| a small rule, over a rebuild | 0.1 | 0.014 to 0.027 | e17a4483 | met, in one run |
| one update until visible | 50 ms | 47 to add; 61 to delete | e17a4483 | **missed** for deleting |
| visible updates a second | 500 | 413, 421 (525 in the third measurement) | e17a4483 | **missed** |
| saves a second | 3× | 1.5× | babbd91e | **missed** |
| long history: memory; idle CPU; restart | 1.5× at a million | 2.5×; 1.9×; 2.9× at 500,000, on a busy machine | 02c81177 | **missed** |
| long history: files | 10,000 | 900 at 500,000 | 02c81177 | met so far |
| look-ups beside 25; 50 cross products a second | none fails, p99 0.2 s, reports 3× | none; 0.029, 0.058 s; 1.5× | babbd91e | met |
| longest read in a failure | 0.3 s | 0.22 to 10.2 s; then 0.25 to 2.7 | babbd91e; e17a4483 | **missed** |
| gap in updates in a failure | 2.5 s | 2.6 to 12.1 s; then 2.7 to 4.3 | the same | **missed** |
| the gap in a rolling restart | 0.5 s | 5.5 s; then 2.3 | the same | **missed** |
| a preview on 100 million; ten drafts' disk | 3×; 1% | 1.1 to 2.1×; 0.02% | babbd91e | met |
| SHACL against Jena | 5× | 34× | babbd91e | met |
| queries over Virtuoso: mean | 0.6 | 0.44 | e17a4483 | met |
| the worst query | 5× | 5.9× (a grouping by year, 57 ms) | e17a4483 | **missed** |
| `OFFSET`; a counted join in `GRAPH` | under 2× | 2.9×; 2.0× | e17a4483 | **missed** |
| snowflakes; grouping | level | 0.83; 0.70 | e17a4483 | met |

Not measured: a full million updates, 96 nodes, night 60 against night 5, a night with standing shapes, LUBM, the dense case on other shapes, and `tessera reason` and queries against 0.3.

## The first trial, at babbd91e

### One node of six fails at peak traffic
Six nodes had one core and a network namespace each, with TLS, and held 10 million triples. Clients sent 1,500 reads, 10 saved updates and 10 visible ones each second, tried each once, and avoided the victim.
A night was sent half a second before each fault. The scenarios ran once each, in this order, on one cluster. All 3,096 acknowledged updates were there at the end, and no answer was wrong.

| | the longest read, s (must: 0.3) | its p99 | reads refused, of about 18,000 | the longest gap in versions, s (must: 2.5) |
|---|--:|--:|--:|--:|
| no fault | 5.9 | 2.8 | 0 | 2.8 |
| follower killed | 0.77 | 0.41 | 0 | 2.6 |
| leader killed | **10.2** | 5.1 | **2,002** | **12.1** |
| follower paused | 0.97 | 0.49 | 0 | 4.2 |
| leader paused | 0.45 | 0.18 | 0 | 3.6 |
| follower cut off | 0.60 | 0.19 | 0 | 2.6 |
| leader cut off | 0.22 | 0.14 | 0 | 2.9 |
| rolling restart (the gap must be 0.5) | 5.0 | 3.9 | 32 of 38,037 | 5.5 |

Except when the leader was killed, no 0.06 s passed without an answered read. So the long reads waited in the queue of a busy node, and not for a leader, as the row without a fault shows too.
After the leader was killed, 940 reads got "no leader answers", and 1,062 "too many queries at once". The logs were not kept, so the cause is not known.

### The others
| | runs |
|---|---|
| a first run on twelve nodes, s: even, half speed, killed at 5 s, killed at 14 s, even | 14.9, 16.3, 16.9, 15.2, 16.2 |
| a live edit on 100 million triples, median ms | 68.8, 41.4, 42.1 |
| the same in a draft, with its difference | 76.9, 75.5, 86.4 |
| `tessera validate`, s | 2.09, 2.06, 2.09 |
| Jena's SHACL, s | 71.0, 69.4, 70.4 |
| saves a second by 50 clients, 0.3 | 914, 832, 825 |
| the same, new | 1,356, 1,105, 1,271 |
| CPU for a save, ms: 0.3; new | 8.9, 9.5, 9.1; 4.6, 5.1, 4.7 |

The host was noisy during the first runs and the saves: its CPUs waited for 10% and 25% as long as they ran. The validations shared the machine with two other benchmarks, each on cores of its own.

Jena's report had 3,071 lines with `focusNode`, and tessera's 2,932. On a small file that count was 151 and 145, and both reports had 145 results, so it is no count of results.

### What went wrong
The deletions and the comparison with Virtuoso both reached a limit of 430 s that we had guessed. Only the end of each output was kept, and that was the traceback, so all their figures were lost.
Write each figure to a file as it comes, and print a summary last.

## The second trial, at e17a4483
There were 24 minutes, where 50 had been planned. The three builds on 100 million triples had the machine to themselves. After that up to five benchmarks ran side by side, on their own cores but on one disk,
so **0.3 has only one run of the dense case and of the shapes**. Its dense times agree with its three runs in the third measurement. The disk's limits were lifted while answers were checked. All were right.

| each run | seconds | of which the ingest | CPU seconds | MB between nodes |
|---|---|---|---|--:|
| 100 million, 47c0cab | 19.6, 17.2, 17.6 | 5.1, 4.4, 4.3 | 495, 436, 444 | 7,191 |
| 0.3 | 15.2, 14.3, 14.5 | 5.7, 5.3, 5.4 | 345, 332, 335 | 6,020 |
| new | 9.13, 8.58, 8.17 | 2.5, 2.3, 2.2 | 210, 204, 192 | 3,987 |
| dense base, 0.3 | 134 | 19.6 | 345 | 4,774 |
| new | 45.4, 40.9, 41.0 | 14.8, 12.9, 13.3 | 203, 177, 187 | 2,942 |
| dense night, 0.3 | 59.3 | 0.5 | 76.4 | 369 |
| new | 11.2, 11.5, 11.0 | 0.5, 0.4, 0.6 | 20.4, 18.9, 22.0 | 170 |

The six shapes of 16 million triples had 9 cores for nodes and clients together, and their files in memory. Each cell has 0.3, and then the two new runs.

| | base, s | its CPU | night, s | its CPU |
|---|---|---|---|---|
| generated | 5.60; 3.43, 3.45 | 41.9; 26.5, 27.0 | 0.35; 0.40, 0.36 | 3.8; 2.8, 2.6 |
| taxa | 7.52; 4.86, 4.68 | 64.5; 40.2, 39.2 | 0.28; 0.23, 0.23 | 2.0; 1.6, 1.6 |
| cohort | 5.17; 3.11, 2.87 | 39.1; 25.5, 22.4 | 0.27; 0.29, 0.27 | 2.1; 2.1, 2.1 |
| xrefs | 6.28; 3.38, 3.44 | 51.8; 26.9, 27.9 | 0.33; 0.23, 0.26 | 4.5; 1.9, 2.1 |
| signal | 6.23; 3.44, 3.52 | 47.3; 26.9, 28.4 | 0.30; 0.22, 0.21 | 2.0; 1.4, 1.4 |
| lineage | 7.66; 5.64, 5.28 | 63.9; 42.9, 40.6 | 0.73; 0.71, 0.71 | 9.4; 4.8, 5.0 |

The failures at peak traffic ran again, beside 0.3. The collapse after the leader's death did not recur, though nothing had been mended. **A killed follower cost more than in 0.3.**

| seconds, one run | the longest read: 0.3 | new | the gap in versions: 0.3 | new |
|---|--:|--:|--:|--:|
| no fault | 0.15 | 0.36 | 1.1 | 1.0 |
| follower killed | 0.84 | 2.7 | 1.8 | 4.3 |
| leader killed | 2.5 | 0.25 | 4.8 | 2.7 |
| rolling restart | 2.8 | 1.5 | 3.6 | 2.3 |

## Upgrading and installing
Four nodes of 0.3, with a secret, held RO, PATO, OBIB, a part of GO, BioPAX and the wine ontology in graphs, with a closure of 228,307 triples. Their nine versions had replacements, updates, withdrawals,
a purge, and rules in Notation3 and SPARQL-RL. One batch was saved and not yet run. The new build was of about an hour before e17a4483.

- **In place,** all 120 answers were the same: records and contents of batches, graphs, runs, and each kept version's exports and changes. So were 40 proofs.
- **From the backup,** on three nodes, the batches differed only in their stored sizes. All 40 facts had proofs, of which seven differed from 0.3's.
- In both, old tokens kept their roles, a retried batch changed nothing, and `verify` passed. A further night equalled a rebuild, and 0.3's own result but for the labels of blank nodes.
- A false alarm: six graphs differed as Turtle, whose grouping follows the order of the rows. As N-Triples they were equal.

The README's two commands worked in fresh clones of e17a4483. `cargo install --locked --git URL tessera` and `pip install git+URL` worked at 02c81177.

## A long history, at 02c81177
On three cores of a busy machine, with the files in memory, time ran out before a million updates. From 10,000 to 500,000, memory at rest rose from 120 to 295 MiB,
idle CPU from 2.3 to 4.5%, the files from 305 to 900, and a restart from 0.56 to 1.61 s. The closure was not compared.

## The peers, at 02c81177
We found no package of any peer for the quiet machine. So Soufflé (a1303be3c), FlowLog (6c111b7) and Nemo (73cf695c) were built from source on a busy one, and these are CPU seconds on one core, in turn.
Those are the versions of [the last comparison](peers.md), and each program ran with the peer that won it then. A first pass chose among Soufflé's four forms. Every count was right.

| | tessera | peer | | ratio of medians |
|---|---|---|---|--:|
| `prefixes` | 0.16, 0.15, 0.16 | souffle | 10.36, 7.63, 7.54 | 0.02 |
| `rule-chain` | 2.80, 2.85, 3.47 | souffle-brie | 21.58, 16.41, 17.66 | 0.16 |
| `path-6` | 0.57, 0.50, 0.68 | flowlog | 2.91, 3.28, 3.17 | 0.18 |
| `path-9` | 0.94, 0.93, 1.10 | souffle-plain-brie | 3.33, 2.67, 3.20 | 0.29 |
| `star` | 1.32, 1.81, 1.90 | nemo | 5.18, 5.69, 4.96 | 0.35 |
| `tiny-first` | 2.39, 1.87, 1.72 | flowlog | 4.76, 4.73, 4.92 | 0.39 |
| `same-generation` | 0.87, 1.34, 1.11 | souffle-plain-brie | 2.73, 3.07, 2.75 | 0.40 |
| `annotations` | 1.49, 1.08, 1.56 | flowlog | 3.43, 2.94, 3.45 | 0.43 |
| `three-way` | 0.69, 0.74, 0.86 | flowlog | 1.40, 1.57, 1.73 | 0.47 |
| `triangles` | 1.51, 1.86, 2.33 | nemo | 3.74, 4.07, 3.80 | 0.49 |
| `clique-4` | 0.71, 0.46, 0.44 | nemo | 0.90, 0.88, 0.82 | 0.52 |
| `closure-nonlinear` | 1.32, 1.39, 1.28 | souffle-brie | 2.64, 2.15, 2.52 | 0.52 |
| `cycle-4` | 0.89, 1.09, 1.19 | flowlog | 2.06, 2.13, 1.74 | 0.53 |
| `cspa` | 1.93, 1.12, 1.86 | souffle-brie | 3.49, 2.73, 3.65 | 0.53 |
| `moving-hubs` | 2.87, 2.96, 2.05 | souffle | 5.33, 5.16, 5.34 | 0.54 |
| `tiny-last` | 2.32, 2.26, 2.07 | flowlog | 4.84, 4.09, 4.08 | 0.55 |
| `reach-path` | 0.32, 0.36, 0.29 | souffle | 0.63, 0.46, 0.56 | 0.58 |
| `barbell` | 0.67, 0.95, 0.68 | nemo | 1.11, 1.05, 1.10 | 0.62 |
| `andersen` | 2.99, 2.20, 3.14 | souffle-brie | 5.21, 4.66, 4.73 | 0.63 |
| `projected-product` | 1.11, 0.91, 0.79 | souffle | 1.33, 1.06, 1.31 | 0.69 |
| `closure-random` | 2.11, 1.57, 1.87 | souffle-plain-brie | 2.74, 2.46, 2.62 | 0.71 |
| `agreeing` | 0.84, 0.77, 1.20 | flowlog | 1.40, 1.07, 0.97 | 0.79 |
| `cycle-5` | 1.00, 1.11, 1.03 | souffle-plain | 1.28, 1.47, 1.18 | 0.81 |
| `closure-idle-rules` | 2.26, 2.69, 2.24 | souffle-brie | 2.31, 2.00, 2.41 | 0.98 |
| `near-product` | 2.36, 2.24, 1.70 | flowlog | 2.68, 2.10, 2.19 | 1.02 |
| `fields` | 10.12, 11.50, 10.22 | souffle | 7.74, 8.65, 8.22 | 1.24 |
| `ranges` | 0.63, 0.60, 0.62 | souffle | 0.48, 0.28, 0.47 | 1.32 |
| `closure-right` | 1.02, 0.98, 1.28 | souffle-plain-brie | 0.78, 0.68, 0.58 | 1.51 |
| `closure-grid` | 3.69, 3.78, 4.50 | souffle-plain-brie | 1.72, 2.41, 2.21 | 1.71 |
| `contexts` | 1.83, 1.88, 1.71 | souffle-plain | 1.06, 0.95, 1.05 | 1.74 |
| `overlaps` | 0.79, 1.08, 0.97 | souffle-plain | 0.27, 0.33, 0.28 | 3.50 |
| `equivalence` | 0.41, 0.39, 0.32 | souffle-brie | 0.03, 0.05, 0.04 | 8.68 |
| `horst-equivalence` | 0.46, 0.40, 0.28 | souffle-brie | 0.04, 0.04, 0.04 | 11.09 |
