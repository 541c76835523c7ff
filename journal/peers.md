# Giving the peers their best form

**The problem.** 0.1 was compared with one peer on one program, LUBM, and came out five times ahead. That said nothing about other rule sets, and
the peer's program held every fact in one relation of three columns. A comparison is worth something only if the peer's own users would accept the program.

**The choice.** [The suite](../benchmarks/README.md) (724eceb, b6c19fd) writes each rule set once, in a small Datalog, and generates Notation3 and each peer's
language from it. Programs written by hand for each peer would be four texts for each workload, free to drift apart. Generating the peers' programs
from Notation3 has nowhere to say "project here", nor any relation of three columns. The one hint in the notation is a bracket, which tessera never sees.

**What the form is worth.** Soufflé at a1303be3c, compiled, in CPU seconds on one core of a busy machine. Runs of one program differed by up to half.

| | as written | plans and `eqrel` | tries | all of them |
|---|---|---|---|---|
| `closure-grid` | 11.1 | 12.2 | **1.2** | 1.6 |
| `andersen` | 9.2 | 15.9 | 3.9 | **2.8** |
| `cspa` | 10.3 | 12.1 | 5.1 | **2.7** |
| `equivalence` | 3.8 | **0.02** | 0.8 | 0.04 |
| EL classification of Galen | 12.0 | **7.7** | 57 | 22 |
| `tiny-first`, nearly all loading | 6.4 | **5.2** | 14.9 | 13.8 |

No form wins everywhere, so the suite runs all four. No peer does either: Nemo, which intersects all atoms at once, finds `triangles` in 2.2 s where Soufflé takes 20
and FlowLog 28, and takes 79 s over `andersen`.

**Wrong guesses.**
- That B-trees with good plans were Soufflé's best. With only those, 0.1 seemed to be ahead on `closure-grid`, `closure-random` and `cspa`. Against tries it is behind on all
  three, by six times on the grid, and in eight times the memory.
- That starting each join from the new facts always helps. With B-trees it slowed `andersen`.
- That OpenMP costs Soufflé much on one core. Without it `closure-random` took 8.0 s for 8.5, and `andersen` 8.8 for 9.7, which is within the noise here. `star`, which is mostly
  loading, took 3.9 for 6.0. The suite uses Soufflé's own compiler flags.
- That Nemo's "data import" is its loading time. It was 4.2 s for Galen's 140,000 rows. A program that reads the input and uses none of its columns takes too little, because Nemo
  then skips them. The suite joins each input with an empty relation.

**Checking counts paid at once.** FlowLog (6c111b7) ends `reach-path` after 65,535 rounds with no error and a third of the answer.

## On a machine of its own
The notation now has tests on values, a variable predicate and relations of more places (37036b0), so the peers also run the programs that were [cliffs](join-indexes.md).
They get an index on the combination, by a bracket, and times as plain numbers.

A virtual machine of 8 cores ran nothing else. One pass over all forms of Soufflé (a1303be3c), FlowLog (6c111b7) and Nemo (73cf695c) chose the best for each program; on 8 cores that pass had FlowLog and the best forms of Soufflé. That and tessera then ran
**in turn**, three times, and the table has the fastest of each, in seconds for the whole process. Four programs ran side by side for the figures on one core. On 8 cores a peer counts with its time on one, if that was better.
tessera was 72c6d91 before its last rebase, built without link-time optimisation. Every count in the table was right.

| | one core | the best peer | ratio | 8 cores | the best peer | ratio |
|---|--:|---|--:|--:|---|--:|
| `prefixes` | 0.11 | Soufflé 4.05 | 0.03 | 0.05 | Soufflé 0.37 | 0.13 |
| `path-6` | 0.34 | FlowLog 1.70 | 0.20 | 0.11 | FlowLog 0.41 | 0.28 |
| `rule-chain` | 1.90 | Soufflé 6.33 | 0.30 | 0.96 | Soufflé 6.33 | 0.15 |
| `annotations` | 0.79 | FlowLog 2.18 | 0.36 | 0.21 | FlowLog 0.64 | 0.32 |
| `tiny-last` | 1.14 | FlowLog 2.85 | 0.40 | 0.25 | FlowLog 0.39 | 0.64 |
| `triangles` | 0.99 | Nemo 2.32 | 0.43 | 0.28 | Nemo 1.59 | 0.17 |
| `path-9` | 0.57 | Soufflé 1.33 | 0.43 | 0.19 | FlowLog 0.42 | 0.46 |
| `star` | 1.21 | Nemo 2.77 | 0.44 | 0.24 | FlowLog 0.66 | 0.37 |
| `reach-path` | 0.17 | Soufflé 0.39 | 0.45 | 0.17 | Soufflé 0.39 | 0.44 |
| `three-way` | 0.47 | FlowLog 1.02 | 0.46 | 0.12 | FlowLog 0.27 | 0.47 |
| `moving-hubs` | 2.01 | Soufflé 4.10 | 0.49 | 0.46 | FlowLog 1.87 | 0.25 |
| `tiny-first` | 1.39 | FlowLog 2.81 | 0.49 | 0.25 | FlowLog 0.40 | 0.62 |
| `clique-4` | 0.29 | Nemo 0.55 | 0.52 | 0.23 | Nemo 0.47 | 0.49 |
| `cycle-4` | 0.57 | FlowLog 1.09 | 0.53 | 0.44 | FlowLog 0.29 | 1.51 |
| `cspa` | 1.34 | Soufflé 2.48 | 0.54 | 0.33 | Soufflé 1.19 | 0.28 |
| `barbell` | 0.35 | Nemo 0.60 | 0.59 | 0.32 | Nemo 0.59 | 0.55 |
| `andersen` | 1.84 | Soufflé 3.08 | 0.60 | 0.41 | Soufflé 1.05 | 0.39 |
| `same-generation` | 0.92 | Soufflé 1.51 | 0.61 | 0.23 | Soufflé 0.70 | 0.33 |
| `near-product` | 0.81 | FlowLog 1.26 | 0.64 | 0.31 | FlowLog 0.33 | 0.96 |
| `cycle-5` | 0.51 | Soufflé 0.76 | 0.67 | 0.23 | FlowLog 0.21 | 1.09 |
| `agreeing` | 0.65 | FlowLog 0.76 | 0.85 | 0.11 | FlowLog 0.26 | 0.42 |
| `closure-nonlinear` | 1.57 | Soufflé 1.81 | 0.87 | 0.35 | Soufflé 0.34 | 1.03 |
| `fields` | 5.99 | Soufflé 6.31 | 0.95 | 1.36 | FlowLog 1.96 | 0.69 |
| `closure-idle-rules` | 1.97 | Soufflé 1.91 | 1.03 | 0.59 | Soufflé 0.33 | 1.79 |
| `projected-product` | 0.85 | Soufflé 0.80 | 1.06 | 0.18 | FlowLog 0.31 | 0.59 |
| `closure-random` | 2.25 | Soufflé 1.92 | 1.17 | 0.43 | Soufflé 0.32 | 1.35 |
| `ranges` | 0.38 | Soufflé 0.28 | 1.33 | 0.14 | Soufflé 0.13 | 1.04 |
| `contexts` | 1.19 | Soufflé 0.72 | 1.65 | 0.28 | FlowLog 0.20 | 1.41 |
| `closure-right` | 0.77 | Soufflé 0.33 | 2.31 | 0.30 | Soufflé 0.33 | 0.90 |
| `closure-grid` | 3.17 | Soufflé 1.10 | 2.87 | 0.68 | Soufflé 0.85 | 0.80 |
| `overlaps` | 0.67 | Soufflé 0.23 | 2.89 | 0.13 | Soufflé 0.10 | 1.27 |
| `equivalence` | 0.26 | Soufflé 0.02 | 10.62 | 0.09 | Soufflé 0.02 | 4.45 |
| `horst-equivalence` | 0.24 | Soufflé 0.02 | 11.08 | 0.09 | Soufflé 0.02 | 3.92 |

By geometric mean tessera is **1.35 times ahead on one core and 1.61 on 8**, where 1.2 and 1.5 were the bounds, and 2 and 3 the aims. Without the two equivalences, whose pairs Soufflé never stores, it is 1.60 and 1.82.
Apart from those no program takes over 3 times the peer's time on one core, but two come within the noise of that. Four miss the aim of 1.5.

- **Timing in turn matters.** The machine's speed drifted by a quarter within 20 minutes. Against the peers' first pass, tessera seemed 1.26 times ahead, and a little later 1.04.
- **`closure-grid` was at 3.3** (7910d0c), and merging segments was 45% of its time. Its Bloom filter stops nearly every candidate, so those merges spared few searches. Now a partition whose filter stops three in four
  merges 18 segments at once and not 6 (72c6d91). With old and new at once on one core, that made the grid 18% quicker and `rule-chain` 11%, and changed twelve other programs by under 3%.
  Merging 16 at once under any filter cost `cspa` 11%. Never merging gave the grid 29%, and made `rule-chain` 5.7 times slower.

**Against 29ef0f3**, on that machine and in turn: the medians of 7910d0c and 72c6d91 together, with six runs of each side. Single runs differ by a third, so a ratio near 1 says only that nothing large changed.
The nightly job is `tessera bench --triples 20M --nodes 4 --workers 2 --nights 4 --delete 4:random`, which checks its answers. The LUBM data is 133 renamed copies of LUBM(1), 13.4 million triples.

| seconds | 29ef0f3 | now | ratio |
|---|--:|--:|--:|
| LUBM on one core; on 8 | 4.93; 0.84 | 3.81; 0.81 | 0.77; 0.96 |
| the full closure | 4.88 | 5.08 | 1.04 |
| a night | 0.56 | 0.57 | 1.04 |
| deleting 0.5% | 3.97 | 2.82 | 0.71 |
