# Searching for reasons, against counting derivations

Deleting 0.125% or 0.5% was to take at most 2.5 times as long as adding the same triples back, with no rebuild unless a tenth of the closure goes.
It took about four times as long, and became a rebuild on floods and on chains of equalities.

## Where the work went
Six shapes of 6 million triples, under `owl-horst`, in one process of four workers, with each partition merged into one segment. One triple in 200 was deleted, but no schema.
These are the engine's seconds of CPU, once or twice each, on a machine so busy that one run differs from the next by up to a third.

| shape | adding back | deleting | retired; really gone | what took the time |
|---|--:|--:|--:|---|
| the generator's | 0.35 | 2.1 | 140,000; 55,000 | searching for reasons 33%; six giant cliques, taken apart and merged again, about 35% |
| giant classes | 0.3 | 0.95 | 94,000; 67,000 | three searches under 5,000 subproperties 29%; tables and plans 21% |
| a taxonomy | 0.22 | 0.3 | 112,000; 105,000 | |
| small cliques | 0.45 | 2.2 | 602,000; under 195,000 | merging again 22%; finding the input 15%; searching 16% |
| a flood with 35 classes on each edge | 1.2 | **63** | 1,590,000; all | 72 million rows in the two searches |
| chains of equalities | 1.9 | 4.5 | 1,515,000; under 990,000 | cliques, and 3 million rows |

We had expected the search for older reasons to be most of it everywhere. It was so only on the flood.

## What was changed
Each column adds to the one before. Differences under a fifth are within the noise, but the rows are counts.

| seconds of CPU | before | 1: bundles | 2: cliques | 3: one search |
|---|--:|--:|--:|--:|
| the generator's | 2.1 | 1.5 | 1.5 to 1.8 | 1.6 |
| giant classes | 0.95 | | 1.0 | 0.9 |
| a taxonomy | 0.3 | | 0.35 | 0.3 |
| small cliques | 2.2 | | 1.9 | 1.75 |
| the flood; its rows, in millions | 63; 72 | 6.3; 4.3 | 6.0; 4.3 | 4.8; 1.9 |
| chains; their rows | 4.5; 3.1 | 4.0; 3.1 | 4.1; 1.3 | 3.9; 1.2 |

1. **Bundles** (2be6c9d1). Deriving sends a subject's classes along an edge as one set. Searching sent a row for each class, and each row read the births of all the neighbour's
   classes. Now a subject's suspects of one birth travel as a set, which the rule's table maps to the classes to look for.
2. **Cliques** (89d85061). What mentions a dissolved clique cannot follow from what is left, so it is not searched for. A freed alias has no live triple in the old segments, so merging it again does
   not read those. Keys that come back are merged before the rules see them.
3. **One search** (2035793b). The search for older reasons also notes the younger ones, so a triple with neither is not searched for again. That holds for the rules whose whole schema is asserted.
   Flags and births are read in one pass, and a join with no choice of order samples no degrees. Those two are for stores on disk, where they were not measured.

The limit is two joins where adding has one: the first finds the suspects, and the second a reason for each. So it is about twice the time of adding back. In the engine alone the taxonomy is
below that, the chains and the giant classes are at 2.3 and 2.9, and the other three are still at 4 to 5.

## On a cluster
`benchmarks/deleting.py`, with 12 million triples on four nodes of one worker, all in the page cache. Each shape had five cores of a quiet machine. These are the seconds from the first byte until
publication, as the range of three runs, with that day's quicker loading and inserting. The old code was not run beside it. None was a rebuild, and the answers were right once the triples were back.

| | deleting 0.125% | adding back | deleting 0.5% | adding back | ratios of the medians |
|---|--:|--:|--:|--:|--:|
| the generator's | 1.29 to 1.37 | 0.41 to 0.46 | 1.69 to 1.83 | 0.54 to 0.71 | **2.9; 3.1** |
| giant classes | 0.51 to 0.57 | 0.16 to 0.20 | 0.77 to 0.79 | 0.30 to 0.34 | **3.4**; 2.4 |
| a taxonomy | 0.22 to 0.25 | 0.12 to 0.16 | 0.32 to 0.40 | 0.22 to 0.32 | 1.9; 1.2 |
| small cliques | 1.09 to 1.42 | 0.36 to 0.41 | 1.52 to 1.71 | 0.59 to 0.65 | **3.2; 2.6** |
| the flood | 0.33 to 0.38 | 0.16 to 0.21 | 3.69 to 3.77 | 1.45 to 1.67 | 2.1; 2.4 |
| chains | 1.92 to 2.20 | 1.29 to 1.32 | 3.46 to 3.75 | 2.31 to 2.39 | 1.5; 1.5 |

Five of the twelve miss the target. A store that outgrows the memory was not measured.

## The other design: counts of derivations
Each fact counts all its derivations, and those from older facts. It is retired when it has no older one left, and comes back if it has another. Nothing is searched for, also under recursion.
This was built as a program of its own (6ee0f3b4), on one thread and without equality, and not in the engine. So it gives counts and no times. Each of its deletions was equal to a rebuild.

| 300,000 triples, three deletions of 0.5% | giant classes | the flood | a taxonomy |
|---|--:|--:|--:|
| derivations to delete, over those to add back | 1.1 to 1.3 | 1.0 | 1.0 |
| derivations that a first run must count, for each fact | 1.5 | 12 | 8 |
| bytes of counts for a triple of the input, in the store's columns | 0.84 | 0.65 | 3.55 |
| facts that stay but need a new count, for each that goes | 0.6 to 0.8 | 0.4 to 0.7 | 0.03 to 0.07 |
| the same for each that a night adds | 0.03 | 0 | 0.01 |

Counts make deleting as cheap as adding. But they add 4 to 21% to a closure that is to take 17 bytes a triple. And every derivation must reach its fact exactly once. That rules out the sender's filter,
the folding of equal sets, and stopping at the first match, in every first run and every night. Nor do counts help with cliques, which are much of what is left. So they were not adopted.

## Hubs, and when to give way
- A hub's aliases lie everywhere, so its clique counted as just merged, and nothing about it was spared. One lost link to a hub with an alias thus retired the hub's class, and all that followed for its other links.
  Now all workers are asked for the last merge.
- The owner of a large clique read all its aliases again for each partition that asked. It now remembers the answer.
- The allowance was an eighth of a rebuild's work, and counted each triple of a set in full. Such a triple now counts an eighth. A worker that has retired under a fifth of its triples may spend half a rebuild's work.
  The price is in the worst case: a deletion that retires little and still gives way wastes four times as much.

Whether these are what made a rebuild on 200 machines is not known.

## Not built
- **Splitting a clique without dissolving it.** We would prove from asserted links which members stay, and delete only the triples of the others. By the profile of the small cliques, the proof and the search for
  those triples would take back half of the gain, which leaves a quarter. It is the cure for one lost link of a hub's clique, which still costs all the hub's triples.
- **Sparing an asserted triple about a clique.** It may stand for a derived triple that is the reason for the clique, so it is still retired when it is a suspect.
- **Passing over a suspect that has lost only a younger reason.** The candidates have no room for a birth, and on these shapes most lost reasons are asserted.
