# Earlier figures

But for its last part, this was BENCHMARKS.md at 29ef0f3, and is what older entries mean by that name. [The present one](../BENCHMARKS.md) replaces it.

Every figure comes from a run whose answer was checked, and names its commit. Facts are counted in canonical form. Only the last
section is projected. [journal/speed.md](speed.md) leads to all that was tried.

```sh
tessera bench --triples 50M --nodes 6 --workers 4 --nights 2     # the nightly job, on a cluster that it starts here
tessera bench --help                                             # the same against a cluster of many machines
```

## Other people's rules
[The suite](../benchmarks/README.md) at d07254c. **The machine was shared, with 65 to 200 runnable threads on 32 cores**, so the first table has CPU seconds of the
whole process, and its ratios are rough. Three runs in turn: the best and the worst of tessera's, and the best of the peer's. The peers get split text, tuned rules and
free compiling; earlier runs chose the one or two forms to time. Loading was timed once, so it can exceed the whole. All counts agree. The figures of 0.1 (adaa883) are older ones from quiet machines, run once.

| on one core | million facts | 0.1 | tessera | only loading | the best peer | tessera over the peer | memory over the closure's |
|---|---|---|---|---|---|---|---|
| `barbell` | 0.4 |  | 0.42 to 0.55 | 0.12 | Soufflé 2.49 | 0.17 | 1.9 |
| `path-6` | 1.6 | over 13 GiB | 0.40 to 0.70 | 0.41 | FlowLog 2.27 | 0.17 | 0.7 |
| `dbpedia-l-standin` | 12.2 |  | 4.12 to 5.88 | 2.53 | Soufflé, tries 21.89 | 0.19 | 0.8 |
| `tiny-last` | 3.1 | over 13 GiB | 1.09 to 1.68 | 1.84 | FlowLog 3.79 | 0.29 | 1.3 |
| `rule-chain` | 3.0 | 19.1 | 2.43 to 3.07 | 0.02 | Soufflé, tries 7.41 | 0.33 | 0.6 |
| `path-9` | 1.5 | over 13 GiB | 0.73 to 1.00 | 0.31 | FlowLog 1.84 | 0.40 | 1.0 |
| `star` | 3.2 | 1.4 | 1.30 to 1.85 | 1.39 | FlowLog 2.99 | 0.43 | 1.1 |
| `triangles` | 1.1 | 43.0 | 1.19 to 1.66 | 0.53 | Nemo 2.69 | 0.44 | 1.5 |
| `moving-hubs` | 3.7 | over 13 GiB | 1.65 to 1.98 | 1.25 | Nemo 3.71 | 0.44 | 0.8 |
| `reach-path` | 0.4 | 22.7 | 0.18 to 0.35 | 0.07 | Soufflé 0.41 | 0.46 | 0.9 |
| `three-way` | 1.3 | 0.7 | 0.55 to 0.88 | 0.54 | FlowLog 1.08 | 0.51 | 0.9 |
| `andersen` | 2.8 | over 60 s | 1.78 to 2.43 | 0.01 | Soufflé, tries 3.29 | 0.54 | 0.9 |
| `tiny-first` | 3.1 | 1.4 | 1.46 to 1.90 | 1.86 | FlowLog 2.66 | 0.55 | 1.3 |
| `cycle-5` | 0.1 | 19.7 | 0.61 to 0.77 | 0.05 | FlowLog 1.06 | 0.58 | 1.9 |
| `clique-4` | 0.3 | over 13 GiB | 0.31 to 0.48 | 0.13 | Nemo 0.52 | 0.60 | 1.7 |
| `same-generation` | 5.3 | 1.7 | 0.99 to 1.23 | 0.02 | Soufflé, tries 1.56 | 0.63 | 0.6 |
| `cycle-4` | 0.3 | 7.4 | 0.64 to 1.03 | 0.15 | FlowLog 1.00 | 0.64 | 1.7 |
| `lubm-le` | 2.5 |  | 0.93 to 1.31 | 0.51 | Soufflé 1.45 | 0.64 | 0.8 |
| `cspa` | 1.8 | 3.3 | 1.62 to 1.93 | 0.02 | Soufflé, tries 2.40 | 0.67 | 0.8 |
| `galen` | 2.1 |  | 4.01 to 5.63 | 0.09 | FlowLog 5.83 | 0.69 | 1.2 |
| `near-product` | 1.8 | 1.4 | 1.02 to 1.22 | 0.68 | FlowLog 1.28 | 0.80 | 1.1 |
| `closure-nonlinear` | 8.3 | 3.2 | 1.80 to 2.28 | 0.02 | Soufflé, tries 1.84 | 0.98 | 0.8 |
| `closure-random` | 8.3 | 4.1 | 1.79 to 2.44 | 0.03 | Soufflé, tries 1.74 | 1.03 | 1.0 |
| `lubm-l` | 3.4 |  | 1.11 to 1.68 | 1.13 | FlowLog 1.06 | 1.04 | 0.6 |
| `projected-product` | 7.5 | over 60 s | 0.88 to 1.15 | 0.71 | Soufflé 0.81 | 1.09 | 0.9 |
| `closure-idle-rules` | 8.3 | over 13 GiB | 2.16 to 2.77 | 0.02 | Soufflé, tries 1.63 | 1.33 | 1.2 |
| `owl2bench-rl` | 5.0 |  | 0.45 to 0.62 | 0.04 | Soufflé, tries 0.25 | **1.76** | 1.0 |
| `closure-right` | 3.3 |  | 0.90 to 0.98 | 0.00 | Soufflé, tries 0.33 | **2.75** | 0.6 |
| `closure-grid` | 10.2 | 7.6 | 3.22 to 3.61 | 0.00 | Soufflé, tries 1.02 | **3.16** | 0.6 |
| `horst-equivalence` | 5.0 | 3.7 | 0.25 to 0.35 | 0.01 | Soufflé, tries 0.03 | **10.07** | 0.9 |
| `equivalence` | 5.0 | 3.5 | 0.33 to 0.55 | 0.01 | Soufflé 0.03 | **12.27** | 0.9 |

`galen` and those that begin with `lubm`, `owl2bench` or `dbpedia` are outside workloads. The last has VLog's 6,402 rules, but made-up data. `owl2bench-rl` has
the ontology's axioms as rules. Three more were not run again. At daebe24, on quiet machines, `lubm-100` took 0.70 of the best peer's time, `obo` 0.96 and `owl2bench-horst` **2.31**.

| | must | aim | measured |
|---|---|---|---|
| against the best peer, each program | 1.5× its time | ahead | ahead on 22 of 31; **5 miss**, in bold, and so did `owl2bench-horst` |
| the same, by geometric mean | 2× ahead | 3× | **1.3× ahead**, or 1.6× without the two `equivalence` rows. At daebe24 it was level |
| the same on 16 cores | 3× ahead | 6× | **not shown**: 1.5× on a machine that had no 16 cores to give |
| a body in its worst order | 1.2× | | 0.99 in each of three pairs of runs, at once on one core |
| 5,000 idle rules | 1.1× | | 1.04 to 1.10, in the same way |
| a symmetric and transitive property: derivations for each pair | 3 | 1.1 | 1.0 |
| a path of 200,000, on one core and on 16 | 2 s | 0.3 s | 0.18 to 0.33 s, and 0.24 s, on a quiet machine |
| peak memory against loading the closure | 3× | 1.5× | 0.6 to 1.9 |

On three of the five misses Soufflé never stores the pairs of an equivalence. On the two grids it sets a bit for a fact, where tessera packs it in two
orders and merges both. [journal/join-costs.md](join-costs.md) has what was tried, and the shapes that are still slow.

**With 16 workers**, one run each on the shared machine, in seconds and in brackets CPU seconds. Most runs got one or two cores' worth, and none over five, so this shows the
work that each engine adds, and little about its speed. Soufflé's threads were told to sleep while they wait. The last column is the median of three runs on a quiet machine of 32 cores, which
had no peers. Cycles and `rule-chain` gain little from more cores: tables that one worker would broadcast to itself are too large for 16, and a round has only 1,000 facts.

| on 16 cores | tessera | the best peer | tessera over the peer | tessera on a quiet machine |
|---|---|---|---|---|
| `barbell` | 4.69 (4.8) | Soufflé 2.36 (3.7) | 1.98 |  |
| `path-6` | 0.54 (0.7) | FlowLog 2.52 (12.2) | 0.21 | 0.11 |
| `dbpedia-l-standin` | 5.78 (8.0) | Soufflé, tries 29.32 (32.6) | 0.20 |  |
| `tiny-last` | 0.75 (1.7) | FlowLog 3.90 (7.4) | 0.19 | 0.20 |
| `rule-chain` | 16.14 (16.3) | Soufflé, tries 16.55 (20.7) | 0.98 | 2.50 |
| `path-9` | 0.69 (1.1) | FlowLog 2.50 (8.3) | 0.28 | 0.20 |
| `star` | 0.73 (1.5) | FlowLog 3.51 (8.2) | 0.21 | 0.19 |
| `triangles` | 1.39 (2.1) | Nemo 4.77 (2.9) | 0.29 | 0.26 |
| `moving-hubs` | 2.51 (3.5) | Nemo 12.09 (3.4) | 0.21 | 0.46 |
| `reach-path` | 1.37 (1.1) | Soufflé over 30 | 0.05 | 0.24 |
| `three-way` | 0.64 (0.9) | FlowLog 1.31 (4.2) | 0.49 |  |
| `andersen` | 3.02 (3.2) | Soufflé, tries 4.15 (4.8) | 0.73 | 0.35 |
| `tiny-first` | 0.55 (1.9) | FlowLog 4.70 (8.5) | 0.12 | 0.21 |
| `cycle-5` | 2.86 (2.9) | FlowLog 1.50 (4.2) | 1.91 | 0.62 |
| `clique-4` | 1.18 (1.1) | Nemo 1.35 (0.7) | 0.87 | 0.31 |
| `same-generation` | 0.94 (1.4) | Soufflé, tries 2.63 (3.5) | 0.36 | 0.20 |
| `cycle-4` | 2.85 (3.3) | FlowLog 1.39 (5.7) | 2.05 | 0.48 |
| `lubm-le` | 1.80 (1.9) | Soufflé 2.33 (2.2) | 0.77 |  |
| `cspa` | 2.17 (3.1) | Soufflé, tries 4.45 (3.6) | 0.49 | 0.36 |
| `galen` | 5.90 (8.4) | Soufflé 5.45 (11.8) | 1.08 |  |
| `near-product` | 0.76 (1.6) | FlowLog 1.49 (5.6) | 0.51 |  |
| `closure-nonlinear` | 2.16 (1.6) | Soufflé, tries 2.82 (2.7) | 0.77 |  |
| `closure-random` | 4.09 (3.2) | Soufflé, tries 3.67 (2.5) | 1.11 | 0.39 |
| `lubm-l` | 1.43 (1.7) | FlowLog 2.04 (8.1) | 0.70 |  |
| `projected-product` | 1.27 (1.3) | Soufflé 1.26 (1.1) | 1.01 | 0.18 |
| `closure-idle-rules` | 3.77 (3.1) | Soufflé, tries 6.25 (3.1) | 0.60 | 0.47 |
| `owl2bench-rl` | 0.71 (0.8) | Soufflé, tries 0.92 (0.5) | 0.77 |  |
| `closure-right` | 1.95 (1.9) | Soufflé, tries 1.13 (1.0) | 1.72 |  |
| `closure-grid` | 4.94 (4.4) | Soufflé, tries 2.55 (2.1) | 1.94 | 0.81 |
| `horst-equivalence` | 1.37 (1.4) | Soufflé 0.05 (0.0) | 25.03 |  |
| `equivalence` | 1.02 (0.9) | Soufflé 0.07 (0.0) | 13.98 | 0.12 |

## Cyclic and long rules on 8 machines
8 virtual machines of 4 cores at 46f79b2, one run each. The night is a thousandth of the input. Counts were right, and each night had its
rebuild's fingerprint. No reasoning process took more than 273 MiB.

| workload | rebuild, s | night, s | work of the rebuild, millions | of the night |
|---|---|---|---|---|
| `triangles` | 0.58 | 0.19 | 28 | 0.8 |
| `clique-4` | 0.51 | 0.16 | 17 | 0.5 |
| `cycle-4` | 0.63 | 0.16 | 30 | 0.2 |
| `cycle-5` | 0.93 | 0.16 | 29 | 0.3 |
| `path-6` | 0.42 | 0.33 | 14 | 8.0 |
| `andersen` | 1.95 | 0.58 | 195 | 3.8 |

## The nightly job against 0.1
3 billion triples, seed 613, on the same 50 virtual machines of 4 cores: ae7a799, and then 0.1. **One pass each**, and their speed drifts by a tenth or more.
The first run and the first nights gave the answers of `generate --expect`. So did 0.1's rebuild; that of ae7a799 had the fingerprint of the nights before it.

| seconds | 0.1 | ae7a799 | must |
|---|---|---|---|
| the first run, to 7.1 billion facts | 73.1 | 71.4 | **1.4× quicker: missed, level** |
| a rebuild after nights | 76.0 | 78.9, 83.8, with 3% more input | the same |
| nights of 37.5 million | 7.5, 7.1, 7.7 | 6.2, 5.2, 6.9, 5.8, 5.4, 5.7 | **1.5× quicker: missed, 1.3×** |
| the same without [rows and columns](grid.md), after a restart | | 6.2, 6.1, 6.4, 5.7 | |
| one added triple, from its first byte to a query that sees it, after nights | 1.4, 1.0, 1.2 | 1.0, 0.7, 0.8, without rows and columns | 1 s, on 200 machines |
| the same just after a rebuild | | **1.7, 1.8, 2.0** | |
| shipped in the first run; disk for a fact | 73 GB; 11.4 B | 100 GB; 14.9 B | |

A cluster now records [which graphs hold each triple](graphs.md), so loading takes 25 s where it took 18.5. That uses up what the joins have gained.
On 8 such machines and 480 million triples, d07254c took 45.8 s, nights of 2.5 to 3.2 and a rebuild of 49.2, against 43.1, 2.2 to 2.9 and 41.9 for 0.1.

Three runs in turn on one quiet machine of 32 cores, seed 614, with equal counts and the expected answers:

| seconds | 0.1 | ee58973 |
|---|---|---|
| `reason --count`, 10 million triples, one core | 10.7, 10.9, 10.8 | 8.5, 9.1, 9.1 |
| the same on 16 cores, where the cliques are now counted on one | 1.39, 1.45, 1.42 | **1.69, 1.81, 1.75** |
| six nodes, 50 million triples: the first run | 6.4, 6.1, 5.9 | 6.3, 6.5, 6.3 |
| their two nights | 0.69 to 1.03 | 0.63 to 0.86 |

`query-load`, for 20 s through 40 of the 50 nodes and half a minute after a night, had a median of 14 ms and a **p99 of 815 ms** (must: 50). No answer was wrong.
It was the first load on those segments, and 0.1 was not tried in the same way.

On one machine, [dependent equalities](equality.md) and [the disk during thirty nights](merging.md) miss their targets too.
**Not run:** 12 billion triples, 200 machines, and 16 small ones.

## Nights that take away
The same 50 machines and graph, at ae7a799, with [these commands](#timing-deletions-on-many-machines). A night that only adds takes 5.8 s by the median.
Each first figure gave the expected answers. After the second figures, the closure had a rebuild's fingerprint.

| | must | aim | seconds | |
|---|---|---|---|---|
| a night that also deletes 0.5% | 3 nights | 1.5 | 38.0, 40.0 | **6.6 and 6.9 nights** |
| withdrawing last night's batches | 3 nights | 1.5 | 13.2, 17.4 | 2.3 and 3.0 nights |
| replacing a source of 100 million triples, of which 1% changed | 4 nights | 2 | 6.1 | 1.1 nights |
| deleting one triple | 2 s | 0.5 s | **2.6** | |
| one link that splits a giant clique | 10 s | 3 s | 3.3, 2.5 | |
| deleting 2.5% at random, which turns to a rebuild late; its answer was not checked | 1.4 rebuilds | 1.1 | 128.5 | **1.6 rebuilds** |
| disk for a fact | 16 B | 13 B | | 14.9 B, and up to 15.9 after deletions |

[The journal](sparing.md#at-3-billion-triples) says where that time goes.

## First questions
The same cluster with 7.6 billion facts, which are 142 billion with the cliques expanded: `benchmarks/first-questions.py`, three times each. The counts agree with each other.

| | must | seconds |
|---|---|---|
| `COUNT(*)` of everything; in canonical form | 5 s | 3.7 to 4.0; 0.04 |
| `COUNT(*)` of `rdf:type` | 5 s | 0.9 to 1.0 |
| `DISTINCT ?p`; counts by predicate | 5 s | 0.06; 3.7 to 3.9 |
| counts by class, the largest 20 | 5 s | 1.8 to 1.9 |
| the same for all the millions of classes, with no `LIMIT` | | **refused for memory** |
| a search for two words, with 6,527 hits | 5 s | 2.2 to 2.3 |
| a search for the letter "a", with all 834,023 hits | | **13 to 15** |

## The OWL rule sets
| | must | aim | measured |
|---|---|---|---|
| `owl-rl` against `owl-horst` for each fact, on GO, ChEBI and the NCBI taxonomy: 7.9 million triples, one core | 2× | 1.2× | 1.1×: 10.4, 10.8 and 11.9 s against 11.5, 9.7 and 9.1 |
| the same on generated data without such axioms: 480 million triples on 8 machines, two runs | 1.25× | 1.05× | first runs 0.98 and 1.01, rebuilds 1.05 and 1.06, nights 1.02 and 1.06 |
| OWL2Bench RL(2) against `reasonable` 0.4.4, one core | 5× | 20× | 1.3 to 1.8 s; `reasonable` was killed after 88 s on a machine of 16 GiB |
| `owl-el` on GO against ELK and relation-graph, four busy cores | 3× | 10× | [2.3 to 3.1 s against 15 to 31 and 56 to 112](owl-el.md) |

On the 50 machines above, at ae7a799, `generate --owl-rl` at 3 billion triples took 98.8 s under `owl-rl`, and two nights 7.0 and 7.3 s. All answers were as expected.
The table is older, and `owl-el` has since become [up to a quarter dearer](owl-el.md) on four cores.

# Release 0.1
What follows was measured before the rule compiler, graphs and deletion were built, and has not been repeated.

## The nightly job at 3 billion triples
50 virtual machines of 4 cores and 16 GiB, 2 to 5 ms apart, without encryption, with all copies and checkpoints. They were noisy: some
lost 10 to 30% of their processor time to other tenants, and none was left out for that. Commit e698d91, seed 86, which was not used for
tuning. The closure has 7,111,989,224 facts. Each run was checked with the 30 to 45 queries of `generate --expect`.

| | must | aim | measured |
|---|---|---|---|
| an ordinary night of 37.5 million, to published: the worst of ten | 45 s | 15 s | 10.1 s, the first, with cold caches; the best 5.9 s |
| the same, from its first byte | 75 s | 25 s | 11.6 s; the best 7.1 s |
| the full closure from saved batches | 5 min | 2 min | 66.6, 64.8 and 65.6 s |
| the same, from the first byte | 10 min | 4 min | 126, 145 and 106 s |
| a night that merges giant cliques | a rebuild | 1/4 of one | 5.9 s |
| a night that changes the ontology above a giant class | a rebuild | 1/4 of one | 6.4 s |
| a night with a node killed in round 30, at 3726ec4 | +60 s | +15 s | 12.4 s in all, about 4 s more; one round redone |
| a rebuild with a node killed in round 30, beside queries | +60 s | +15 s | 105.4 s against 98.2 s; two rounds redone |
| the busiest worker's work over the mean | 1.5 | 1.15 | rebuilds 1.08; 16 of 21 nights 1.03 to 1.11, the others **1.24 to 1.34**; after the loss of a node **1.23** |
| entries on the network for each new fact, in rounds 25 to 40 | 3 | 1 | rebuilds **1.35**; nights **1.35 to 1.87** |
| the full closure on 50 machines against 12, by medians | 1.4× | 1.1× | **1.34×** |
| disk for a fact: both orders and the dictionary, one copy, at 3726ec4 | 24 B | 14 B | 11.3 B |

Every "must" is met, and the figures in bold miss their aim. Those rounds derive 22 triples for each new fact. They send so few entries because a
set of classes goes as one record, which helps only where several travel together, and one single round sent 6.1
([journal/duplicates.md](duplicates.md)). Work is counted, not timed. A reasoning process peaked at 2.9 GiB in the full closure.

After ten nights, the nightly closure, a rebuild and the rebuild that lost a node had one fingerprint, which takes 44 s. All of `verify`
took 262 s after the hard nights, and found nothing wrong.
At 100 million triples the engine has the reference's fingerprint (seed 87).

`benchmarks/plot.py` draws these from the recorded runs.

## Against the baseline
On those machines and that graph, in the order of the rows. Seconds to publish:

| | full closure | nights 1 to 3 | shipped in the full closure |
|---|---|---|---|
| e698d91 | 66.6 | 10.1 (cold), 5.9, 6.8 | 73 GB |
| `baseline`, 47c0cab | 98.4 | 12.1, 10.4, 10.5 | 111 GB |
| e698d91 | 64.8 | 5.7, 7.0, 8.6 | 74 GB |
| `baseline` | 101.6 | 10.3, 10.3, 10.1 | 110 GB |
| e698d91 | 65.6 | 4.8, 5.3, 5.8 | 74 GB |
| `baseline` | 107.6 | 15.2, 13.1, 11.7 | 110 GB |

The machines' speed drifts from hour to hour, so compare only within the table. On others, 3726ec4 took 68 to 72 s and 7 to 10 s, so the gain
since then is within that drift.

Six nodes of 4 workers on one quiet machine of 32 cores, 50 million triples, seed 72, three runs in turn:

| | full closure | three nights in each run |
|---|---|---|
| `baseline` | 7.56, 6.38, 6.44 | 1.02 to 1.29 |
| 3726ec4 | 6.09, 5.93, 6.03 | 0.69 to 0.86 |

Encryption costs nothing that shows there: at 4c3a091, 7.04, 6.70 and 6.57 s with a secret and 6.60, 6.89 and 6.64 s without. It has not
been timed on a network.

## Scale
The same 50 machines, 1 billion triples, seed 55, at fdea33d, one run each. All three have the same fingerprint.

| | to publish | busiest over the mean | |
|---|---|---|---|
| 50 nodes of 4 workers | 32.7 s | 1.21 | |
| 50 nodes of 20 workers, 1,000 in all | 50.9 s | 1.07 | |
| 200 nodes of one worker | 51.4 s | 1.23 | one machine's nodes crashed in round 30, and two rounds were redone; another's link was 50 ms late, and after 4 s the run began again to work around it |

12 machines with 720 million triples, seed 85, took 48.7 and 49.0 s at e698d91, and six nights 3.0 to 3.7 s; between those, the baseline took 67.3 s and 4.1 to 4.6 s.
Twenty minutes earlier the same engine (68e47d5) had taken 58.2 s and 4.0 to 4.2 s, between 75.1 and 78.1 s for the baseline.

On one machine a cluster held 1,000 nodes, of which 35 reasoned. What gives way first is the dataflow's two threads for each peer:
see [journal/many-nodes.md](many-nodes.md).

## One machine
**LUBM(100)**: 13.4 million triples in, 19,552,025 out from both programs. Soufflé 2.5, compiled, and tessera at 4dca8b3, in turn on one
machine of 32 cores. A build took up to six of the others during the runs on one core. `benchmarks/against-souffle.sh LUBM.nt 1 16`, at adaa883

| | Soufflé, s | tessera, s | times faster | with 8.0 s for Soufflé to split the text | must; aim |
|---|---|---|---|---|---|
| 1 core | 40.1, 35.8, 33.5 | 7.62, 7.00, 7.07 | 5.1 | 6.2 | 3; 5 |
| 16 cores | 37.7, 30.7, 30.9 | 1.12, 1.20, 1.21 | 26 | 32 | 15; 30 |

At 3726ec4 these were 4.3 and 27, and at 9f9dd78 4.7 and 23.

**Within a budget**, on that machine at 3726ec4: 200 million generated triples on 16 workers take 31.7, 29.0 and 34.8 s and 15 GiB. With
`--memory 4GiB` they take 40.1, 34.8 and 47.0 s and 2.3 GiB, which is 1.3 times as long (must 2, aim 1.3), and count the same. Input and scratch files could stay in memory there.

**Other graphs**, on a quiet machine of 32 cores, each with the reference's fingerprint. Seconds, as the median of three runs in turn.
One core makes 2.7 million facts a second of generated data, parsing included (must 1, aim 2). `benchmarks/one-machine.sh` at adaa883 made this table;
its shapes are now part of [the suite](../benchmarks/README.md).

| graph | facts | 1 core: `baseline` | 4dca8b3 | 16 cores: `baseline` | 4dca8b3 |
|---|---|---|---|---|---|
| generated, 10 million triples | 22.8 M | 10.74 | 8.35 | 1.55 | 1.18 |
| the same, shuffled | 22.8 M | 14.84 | 12.08 | 1.93 | 1.63 |
| BioPAX and Reactome, instances multiplied | 6.8 M | 2.53 | 2.40 | 0.37 | 0.30 |
| Relation Ontology and GO-CAM, instances multiplied | 6.7 M | 2.01 | **2.13** | 0.30 | 0.27 |
| 5,000 predicates | 3.5 M | 1.10 | **1.26** | 0.22 | **0.24** |
| a hierarchy of 500,000 classes | 13.8 M | 7.68 | 5.09 | 0.95 | 0.64 |
| one subject with a tenth of the triples | 3.0 M | 0.80 | **0.86** | 0.17 | 0.17 |
| equalities that depend on each other, 200 deep | 1.5 M | 6.50 | 5.77 | 1.30 | **1.34** |
| literals of 20 kB | 1.0 M | 0.91 | 0.81 | 0.21 | 0.18 |
| one transitive path of 1,000 edges | 0.5 M | 2.16 | 0.19 | 0.89 | 0.07 |
| a user's three-way join | 1.3 M | 0.63 | **0.66** | 0.13 | 0.13 |

Those in bold are slower than the baseline. The runs' ranges overlap, except for the predicates and the one subject on one core.
The equalities take five exchanges for each step, which makes them the worst case on many machines.

## Queries
`tessera query-load`: 2,000 checked look-ups and small joins a second on 460 connections, with new keys, beside three heavy clients and an
export. 3 billion triples on the 50 machines, at e698d91. No answer was wrong, and no small query failed.

| | p50 ms | p99 ms | p99.9 ms | target p99 |
|---|---|---|---|---|
| at rest, three runs | 12 to 16 | 34.7, 42.3, 44.1 | 48 to 80 | 50 |
| during two nights | 14 | 82.2 | 172 | 100 |
| during full rebuilds, in one of which a node was killed | 12 to 16 | 67.1, 78.0, 81.0 | 160 to 193 | 100 |
| the coordinator killed; the slowest query took 2.05 s | 10 | 1,814 | 2,012 | |
| the same at d4163ff, by the second | | 1,901, 1,122, 253 and then 45 | | back within 10 s |

The figures for nights and rebuilds include up to 20 s of rest, and single seconds reached 395 ms. The export that the coordinator served broke off with
an error. **The queries have their price:** beside them, rebuilds of 3.1 to 3.4 billion triples took 98 to 103 s, and the nights 9.1 and 9.7 s. The run yields the cores,
and [keeps to 70% of a gigabit](throttle.md). Every run is in [journal/query-load.md](query-load.md).

## Projected
A straight line through the medians of 12 and 50 machines at 60 million triples each, so take it as an order of magnitude. With *m*
machines a night takes 2.5 + 0.08 *m* seconds and a rebuild 44 + 0.44 *m*, without queries. What grows is the exchange, in which each process hears from all
and waits for the slowest. A rebuild is taken to grow with the triples on a machine, and to take up to twice that once they outgrow memory.

| | a night | a rebuild | disk on a machine |
|---|---|---|---|
| 12 billion triples on 200 machines | 19 s | 2.2 min | 4 GiB, and 8 during a rebuild |
| a year of nights later: 67 billion | 19 s, more once the closure outgrows the page cache | 12 to 25 min | 22 GiB, and 45 |
| 60 billion on 1,000 machines | 80 s | 8 min | 4 GiB, and 8 |

At 1,000 machines the dataflow would give way first, with two threads and a socket for each peer and a million messages an exchange.
Next come the limit of 4,096 partitions, which leaves one for each worker, and the catalog: the leader sends each checkpoint to only eight
nodes, which [relay it](many-nodes.md#relays), but every node still applies it.

## Timing deletions on many machines
Once the base is published, machine `$i` of 50 runs these. `TESSERA_URL` names the cluster.

```sh
graph="--triples 3B --part $i/50"
add()     { tessera generate $graph --night $1 | tessera ingest - --id night-$1-$i; }
delete()  { tessera generate $graph --night $1 --delete $2 | tessera ingest - --patch --id $2-$1-$i; }
release() { tessera generate $graph --source 100M --release $1 | tessera ingest - --graph urn:source:$i --replace --id release-$1-$i; }
```

When all have finished a step, one machine times the run and checks its answers with
`tessera bench --triples 3B --from-night D --nights D --ingested`, adding the last column's options for this step and all earlier
ones. `triple`, `link` and `schema` are one row each, so one machine can send them without `--part`.

| to time | each machine runs | D | and add |
|---|---|---|---|
| a night that only adds | `add 1` | 1 | |
| one triple deleted | `delete 1 triple` | 1 | `--delete 1:triple` |
| one link that splits a clique of 50,000 | `delete 1 link` | 1 | `--delete 1:link` |
| a night that also deletes 0.5% | `add 2; delete 2 random` | 2 | `--delete 2:random` |
| another such night | `add 3; delete 3 random` | 3 | `--delete 3:random` |
| withdrawing last night's batches | `tessera withdraw night-3-$i; tessera withdraw random-3-$i` | 2 | |
| a new source | `release 0` | 2 | `--source 100M` |
| replacing it, with 1% changed | `release 1` | 2 | `--release 1` |
| hard changes | `delete 2 sources`, `delete 2 schema` or `delete 2 flood` | 2 | `--delete 2:sources`, and so on |
| a rebuild, to compare | | 2 | `--rebuild` |

Deletions of nights after D are ignored. `tessera verify` prints the fingerprint, which must be the same before and after a rebuild.
On a cluster small enough for one machine to send all its data, `tessera bench --nights 30 --delete 1-30:random` sends the patches itself.

## The figures of 0.4, and of early builds of 0.6
[The last measurement of 0.6](last-measurement-of-0.6.md) replaced these. They are of release 0.4, but where a section names another, and come from release builds on one virtual machine of 32 cores, under `owl-horst`.
A section marked *shared* ran beside other benchmarks, each on cores of its own. `$T` stands for `target/release/tessera`.

### From the first byte to a version
Eight nodes of four workers get 100 million generated triples from 16 files, and then a *night* that adds 1.25%. The three builds took three turns each.
CPU counts until the nodes are idle. A cell has the median and the range.

| | the first version that worked (47c0cab) | 0.3 (be36735e) | 0.4 (e17a4483) |
|---|--:|--:|--:|
| the first run, seconds | 17.6 (17.2 to 19.6) | 14.5 (14.3 to 15.2) | **8.6** (8.2 to 9.1) |
| its CPU seconds | 444 (436 to 495) | 335 (332 to 345) | 204 (192 to 210) |
| the night, seconds | 2.12 (2.05 to 2.16) | 0.92 (0.92 to 1.00) | 0.92 (0.84 to 0.94) |
| its CPU seconds | 32 (32 to 36) | 26 (26 to 28) | 17 (15 to 18) |
| GB on all disks after the night | 7.0 | 8.2 | 4.8 |

```sh
python3 benchmarks/first_byte.py graph --binary $T --nodes 8 --workers 4     # 47c0cab's generator, --seed 9241
```

### A night, over release 0.5
Three nights that add 1.25% and delete one triple in 800, on four cores (shared). A late build of 0.6 and release 0.5 took three turns. Each last night had a rebuild's fingerprint.

| 0.6 over 0.5, in each turn | nodes | a night's CPU | its time to a version | a first run's CPU |
|---|--:|--:|--:|--:|
| generated, 30 million triples | 1 | 0.85, 0.75, 0.97 | 0.90, 0.84, 1.05 | 0.77, 0.86, 0.82 |
| | 4 | 0.86, 0.86, 0.87 | 0.88, 0.89, 0.90 | 0.86, 0.87, 0.90 |
| many cliques, 12 million | 1 | 0.80, 0.79, 0.82 | 0.86, 0.81, 0.87 | 0.85, 0.81, 0.98 |
| | 4 | 0.86, 0.87, 0.83 | 0.84, 0.91, 0.90 | 0.94, 0.84, 0.88 |
| thousands of predicates, 12 million | 4 | 0.91, 0.91, 0.94 | 0.95, 0.99, 0.98 | 0.87, 0.86, 0.87 |
| deep classes, 12 million | 4 | 1.02, 1.02, 1.06 | 0.97, 0.99, 1.02 | 0.99, 0.95, 1.04 |
| the target | | **0.5, missed** | **0.6, missed** | 1 |

A generated night takes 276 to 355 exchanges, where 0.5 took about 540. Over differential dataflow, on one node and 10 million triples, a night takes 1.67, 1.73 and 1.79 of the CPU, which misses the target of 1. A first run takes 0.42 to 0.43.
[The journal](the-rest-of-a-night.md) has the profile that is left. The three shapes are not in this repository.

```sh
python3 -m benchmarks.night --triples 30M --nights 3 --seed 907
python3 -m benchmarks.differential --seed 907
```

### With 17 bytes of memory for each triple
Four nodes of one worker hold 63 million triples. Each has 256 MiB with its page cache, and a disk of 60 MB/s. This night also deletes, and is about old things all over the graph (shared).

| | 0.3 (be36735e), one run | 0.4 (e17a4483), three runs |
|---|--:|--:|
| the first run, seconds; CPU seconds | 134; 345 | 41 to 45; 177 to 203 |
| GB on all disks at their fullest | 8.7 | 3.4 |
| the night, seconds; CPU seconds | 59; 76 | 11.0 to 11.5; 19 to 22 |
| GB read for the night | 33 | 2.1 to 2.3 |

| 0.4, one run | seconds |
|---|--:|
| deleting 0.125% at random; adding it back | 4.8; 5.8 |
| deleting 0.5%; adding it back | 18.2; 9.1 |
| adding or removing a small rule | 1.0 to 2.0 |
| a rebuild | 71 |

```sh
LIMITS="--workers 1 --ram-mib 256 --limit-cache --disk-mb 60 --disk-iops 2500"
python3 benchmarks/first_byte.py dense --binary $T $LIMITS     # generate --real-nights --seed 9241
python3 -m benchmarks.deleting dense --binary $T $LIMITS
```

### One update, over release 0.5
Four nodes share eight cores of a quiet virtual machine, and hold 30 million generated triples. In three turns side by side, one update took 0.77, 0.77 and 0.74 of 0.5's CPU, which misses the target of 0.5.
That is 0.12 s. One update on 100 nodes takes 5 s, which is 22 times that on 8.

```sh
python3 -m benchmarks.night --triples 30M --seed 31 --nights 3 --cluster 4 --cores 8 --binary $T
```

### Nights of whole dumps
These are of release 0.6 (about e060f8f1), from a `fast` build on four cores of a very busy machine, once each. Four nodes get ten nights of 20 million triples, in 16 `.nt.zst` files.
The unit is 0.5's plain first load of the same files, which took 25 and 27 CPU seconds.

| over that unit | without blank nodes | with them | target |
|---|--:|--:|--:|
| CPU of the dearest night | **0.75** | **0.73** | 0.5; 0.7, both missed |
| CPU of the cheapest night | 0.58 | 0.62 | |
| disks after night 10 | 1.24 | 1.30 | 1.5 |
| a backup after night 10, over the first | 1.22 | 1.28 | 2.5 |
| a rebuild after night 10, over one after none | 1.19 | 1.08 | 1.3 |
| rows in `diff`, over the true difference | 1.00 | 1.35 | 2 |

DuckDB's bare difference of two such dumps takes 42 to 47 CPU seconds, and tessera's whole night without blank nodes 14 to 18. Files whose lines are shuffled cost about twice as much to send.
[The journal](staging.md#measured-together) has a second turn, gzip and small nodes.

```sh
python3 -m benchmarks.dumps --binary $T --seed 47
```

### Small updates
| | 0.3 (be36735e) | 0.4 |
|---|--:|--:|
| adding one triple until it is visible, median ms | 81 to 83 | 46 to 47 |
| deleting it | 130 | 61 |
| updates made visible each second, by 400 clients | 285 to 296 | 413 to 421 |
| updates only saved each second, by 50 clients | 825 to 914 | 1,105 to 1,356 |

The first three rows are two runs on six nodes that share six cores and hold 10 million triples (e17a4483, shared). The last is three runs on three nodes (babbd91e).

```sh
python3 benchmarks/updates.py ten/*.nt --binary ./six --seconds 5     # six: exec taskset -c 0-5 $T "$@"
python3 -m benchmarks.long_history --binary $T --folder NEW --updates 10000 --rest 0
```

### Against other engines
**Queries.** On two cores, 75 queries over ontologies and protein data take 0.44 of Virtuoso 7.2's time, by geometric mean (e17a4483, shared). Virtuoso is quicker on 19 of them, by up to 5.9 times.
Each time is the median of up to five warm runs through HTTP, in turn. Five more queries are left out: Virtuoso fails on three, and gives other answers to two `DESCRIBE`s. These queries are not in this repository.

**Rules.** On one core, 33 programs take 0.69 of the CPU time of the best of Soufflé, FlowLog and Nemo, by geometric mean (0.67 to 0.70 in three turns, 02c81177). A peer wins on nine:
by 3.5 times on `overlaps`, by 9 and 11 on two equivalences, whose pairs Soufflé never stores, and by under 1.8 on the rest. This ran on a busy machine, with [the peer that had won each program before](peers.md#on-a-machine-of-its-own).

```sh
python3 -m benchmarks --binary $T
```

### A slow or lost node in a first run
Twelve nodes of two cores close 200 million generated triples (babbd91e).

| | seconds |
|---|--:|
| no fault | 14.9 to 16.2 |
| one node at half speed, one run | 16.3 |
| one node killed | 15.2 to 16.9 |

```sh
python3 -m benchmarks.uneven even slow kill:5 kill:14 even --binary $T
```

### A night under failures
Six nodes of one core serve 1,500 look-ups and six updates a second. Each figure is the time under the fault over the calm time, in three turns, with a `fast` build. Three groups of scenes shared one disk on a quiet machine of 32 cores,
and each turn had one calm run, so a figure under 1 is noise. All answers were right.

| scene | triples | turns | reads refused | target |
|---|--:|---|---|---|
| other programs leave a node a third of its core | 5 million | **2.3, 1.6**, 1.1 | **1**, 0, 0 | 1.5, and none |
| the same, moving | 5 million | **3.6, 2.7**, 1.8 | 0, **3**, 0 | 2, and none |
| two crashes in a night's time | 5 million | 1.1, 1.2, 0.9 | 8, 24, 11 | 3 |
| two SIGTERMs in that time | 5 million | 0.9, 0.8, **1.4** | 0, 25, 0 | about 1 |
| a rebuild, with two crashes in the time of its longest round | 12 million | 2.2, 2.3, 2.2 | 66, 39, 69 | 3 |
| the same on five nodes of a busy machine | 8 million | 2.0, **3.8, 6.6** | 0 of 200 a second | 3 |
| two nodes lost, with three copies | 1 million | no rebuild in any | 2, 0, 0 | no rebuild |
| twice the look-ups that the nodes can answer | 4 million | 1.4, 1.6, 2.1 | | 3 |
| the share of their capacity that is answered meanwhile | | **70%, 74%, 74%** | | 85% |
| the 99th percentile of those answers, in seconds | | 0.23, 0.20, 0.24 | | 0.3 |
| the longest wait of an update that is only saved, over a night | 4 million | **0.26, 0.15, 0.16** | | 0.1 |

200 nodes on five cores of a busy machine published an update in 14, 5.4 and 6.9 s, and a small night in 79, 46 and 51 s. Each took one attempt, under 9, 3 and 5 leaders in all.

```sh
python3 -m benchmarks.failures --binary $T --triples 5M --calm-turns 1 --slow-by neighbours --scene slow --scene moving --scene crashes --scene stops
python3 -m benchmarks.failures --binary $T --triples 4M --calm-turns 1 --scene overload --scene saves
python3 -m benchmarks.failures --binary $T --scene crowded
```

### Drafts and shapes
On 100 million triples and four nodes, an edit in a draft takes 76 to 86 ms with its inferred difference. The same edit made live takes 41 to 69 ms.
Those are the medians of ten edits, in three turns. Ten such drafts add 0.02% to the disks.

Validating 10 million triples from a file, on the same 8 cores, three times each in turn (shared):

| | seconds | CPU seconds | memory |
|---|--:|--:|--:|
| `tessera validate` | 2.1 | 14 to 15 | 0.7 GB |
| Jena SHACL 5.6.0, with 10 GB of heap and the parallel collector | 69 to 71 | 134 to 142 | 5.8 GB |

```sh
python3 -m benchmarks.previews --binary $T --seed 9241        # both at babbd91e
python3 benchmarks/shapes.py 0 196000 > data.nt
tessera validate data.nt --shapes benchmarks/shapes.ttl
```

### Beside a greedy client
Three nodes of two cores hold 10 million triples. One token sends cross products, and is refused beyond its share. Another sends 300 look-ups, a small report and two updates each second,
and none of its requests fails. This is one run of ten seconds for each rate (babbd91e), with a load generator that is not in this repository.

| cross products a second | 0 | 25 | 50 |
|---|--:|--:|--:|
| look-ups, 99th percentile, ms | 6 | 29 | 58 |
| the small report, median, ms | 41 | 58 | 62 |

### A failure at peak traffic
Six nodes of one core serve 1,500 reads and 20 updates a second while a night runs, with the same load generator. Clients avoid the failed node, and do not retry.
The first figure is from babbd91e, and the second from e17a4483 (shared). No acknowledged update was lost.

| | the longest read, seconds | the longest time without a new version | reads refused |
|---|--:|--:|--:|
| no fault | 5.9; 0.36 | 2.8; 1.0 | 0; 0 |
| a follower is killed | 0.77; 2.7 | 2.6; 4.3 | 0; 1 |
| the leader is killed | 10.2; 0.25 | 12.1; 2.7 | 2,002 (11%); 0 |
| a rolling restart | 5.0; 1.5 | 5.5; 2.3 | 32; 0 |
| a node is paused or cut off (four runs at babbd91e) | 0.22 to 0.97 | 2.6 to 4.2 | 0 |
