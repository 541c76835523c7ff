# A new closure in slices

## The problem
Crashes that come twice in its longest round kept a rebuild from ending: it took 5.9 to 6.9 times as long, which was only the time after which the crashes stopped. The target is 3.
[Loading was already cut](epochs.md#rounds-in-slices), but the last portion also inserts all the input, and the next rounds join all of it.

## Options
| | |
|---|---|
| Cut each join by its triggers, and keep the candidates as a pending run. | Plans may differ between attempts, and so may their triggers. Candidates that wait would also miss the merges of equality. |
| Store one large delta as several generations, and join them in turn. | A join of an earlier generation reads triples that a merge has since retired. Insertion is not cut. |
| Make each portion a changeset of its own. | A batch's deletions and clearings would be split, and each portion would run all the thin rounds. |
| **Store the quads first, and assert a slice of them in each round.** | Built. A round's delta is then as small as one likes, and so are its join and its merges. |

A slice is a range of the hashes of subjects. Its triples are put in the terms of their cliques as a deletion does when it loads again, and join the round's candidates. The header has the range that is done, so any workers can go on.
Nothing else in a round changes, and a round with slices left counts as having changed something. The first slice also has all of the rare predicates, which are mostly schema.

It applies to a first run or a rebuild of 20,000 triples or more, once an attempt has ended without saving a step. **A run without failures does nothing new.**

## How wide
Slices cost more than their part: each scans all quads, and joins its delta with all that came before.

| 12 million triples | slices | the rebuild under crashes, over the calm one |
|---|---|--:|
| four times the portions' factor, and never wider (5 nodes, a busy machine, once) | 16, of 0.3 to 0.8 s each, where the calm rounds take 2.8 s in all | 6.7 |
| two at first, halved for each attempt in a row that saves nothing, doubled after three in one attempt (6 nodes, six runs) | 2 to 4 | 1.7 to 2.5 |

We had guessed that the joins were the long steps. Here the longest is the first, which ends the loading and inserts. So most of the gain comes from storing the quads in a round of their own.

## What it does not do
- An attempt that has inserted its whole input before the crashes begin is not sliced afterwards. Going back would redo more than three rounds.
- A night is not sliced, and neither is the round that stores the quads, a giant merge, or what one triple of schema implies.
- Quads that are stored before their triples cannot [borrow](borrowed-triples.md) them, so such a closure takes more disk. How much was not measured.

## What checks it
`with_the_input_in_slices` compares random first runs and rebuilds with the reference, resumed twice with other workers and widths. The scenario `slices` of `faults/` catches the planted bug `last-slice-left-out`.
The catalog sees only more rounds, so its simulation is unchanged.
