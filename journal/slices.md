# A new closure in slices

**It lost, and is in commit 6da2f33b.**

## The problem
Crashes that come twice in its longest round kept a rebuild from ending: it took 5.9 to 6.9 times as long, which was only the time after which the crashes stopped. The target is 3.
[Loading was already cut](epochs.md#rounds-in-slices), but the last portion also inserts all the input, and the next rounds join all of it.

## Options
| | |
|---|---|
| Cut each join by its triggers, and keep the candidates as a pending run. | Plans may differ between attempts, and so may their triggers. Candidates that wait would also miss the merges of equality. |
| Store one large delta as several generations, and join them in turn. | A join of an earlier generation reads triples that a merge has since retired. Insertion is not cut. |
| Make each portion a changeset of its own. | A batch's deletions and clearings would be split, and each portion would run all the thin rounds. |
| **Store the quads first, and assert a slice of them in each round.** | Tried. A round's delta is then as small as one likes, and so are its join and its merges. |

A slice is a range of the hashes of subjects. Its triples are put in the terms of their cliques as a deletion does when it loads again, and join the round's candidates. The header has the range that is done, so any workers can go on.
Nothing else in a round changes, and a round with slices left counts as having changed something. The first slice also has all of the rare predicates, which are mostly schema.

It applies to a first run or a rebuild of 20,000 triples or more, once an attempt has ended without saving a step. **A run without failures does nothing new.**

## Why it lost
The table has the rebuild under crashes over the calm one, for each turn.

| | without slices | with |
|---|---|---|
| 16 slices (12 million triples, 5 nodes, a busy machine) | | 6.7 |
| 2 at first, halved for each attempt in a row that saves nothing, and doubled after three in one attempt (12 million, 6 nodes, a quiet machine with other scenes on its disk) | 2.2, 2.3, 2.2 | 1.8, 2.0, 2.1 |
| the same (8 million, 5 nodes, a busy machine, files in memory) | 2.0, 3.8, 6.6, 2.4, 3.7 | 7.1, 5.3, 6.8, 4.6, 4.1 |

The nights and overloads in BENCHMARKS.md were measured with that commit too, whose slices play no part in them. The second row flatters the slices, since their calm rebuilds had more load beside them.

- **A slice costs about 0.3 s however narrow it is,** where the calm run's longest round takes 1.1. So nine slices took 4 s, for work that takes 1.5 s at once. Each scans all quads and asks for its terms' cliques, and each follows a restart. No profile says which matters.
- **A mistake:** we first ran only the new build, got 1.7 to 2.5, and compared that with the 5.9 to 6.9 of [the baseline](failures-baseline.md), which had another size. The old build in turn showed that it gets through too. A crash often strikes the node that is already out, which doubles the quiet spell.
- We had guessed that the joins were the long steps. The longest is the one that ends the loading and inserts.

To try again, cut by ranges of keys, which need no scan, and begin only after the last portion has failed twice.

## What it would not do
- An attempt that has inserted its whole input before the crashes begin is not sliced afterwards. Going back would redo more than three rounds.
- A night is not sliced, and neither is the round that stores the quads, a giant merge, or what one triple of schema implies.
- Quads that are stored before their triples cannot [borrow](borrowed-triples.md) them, so such a closure takes more disk. How much was not measured.

## What checks it, in that commit
`with_the_input_in_slices` compares random first runs and rebuilds with the reference, resumed twice with other workers and widths. The scenario `slices` of `faults/` catches the planted bug `last-slice-left-out`.
The catalog sees only more rounds, so its simulation is unchanged.
