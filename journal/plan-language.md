# One plan language, and what each of the join's mechanisms earns

## The problem
One look-up served five purposes, which it told apart by flags on the atom, the step and the plan, in the innermost loop. A new kind of step had
to be right under all of them.

## What was done
A plan is a list of operators (`plan/steps`, e0fe799). The compiler writes a plain one, and each special shape is a function from plan to plan (`plan/compile/rewrite`).

| was | is |
|---|---|
| `is_factor`, `is_set`, and two ways to turn a list into conclusions | `LookupSet`, for either end of the head, and `Head::Product` |
| `allowed` | `LookupAllowed` |
| `collects` | `Collect` |
| `doubles`, on the plan and on the product | `DoublePaths` |
| `has_set`, `needs_one_row` | how a step's rows `Merge` |
| `Visit`, and a filter outside the matcher | `Compare`, like any filter |

On the 20 workloads of the suite that were compared, this left the work as it was. `MakeTuple` is already a map, and an anti-join would be one more kind of look-up.
A reduce would be built like the [index](join-indexes.md): its rows are held where they arrive until the plan that makes them has ended.

Not done: an intersection still jumps between steps by their positions, `gathers` and the limit on births are still fields of an atom, and proofs have their own matcher.

## What each mechanism earns
Each was switched off in turn. The figures are CPU seconds on a busy machine, good to about a fifth, or work in millions, which is exact. None of the data is the generator's.

| off | on | with | without | so |
|---|---|---|---|---|
| the set that rows carry | GO under `owl-el`; under `owl-rl`, work | 12.5; 9.9 | 17.9; 12.4 | stays |
| | `path-6`; `cspa`; `path-9`, seconds | 0.8; 2.2; 1.3 | 3.0; 3.4; over 20 | |
| a second set, from the last look-up | `cspa`, seconds | 2.2 | 2.8 | the same operator now |
| buckets, which were called slices | GO, OBIB, `cspa`, work | | the same | |
| | `path-9` with 4,000 and 2,000 ends; `path-6` on four workers, seconds | 5.2; 0.5 | 8.6; 0.9 | stay |
| a trigger's leaps | GO; OBIB under `owl-el`, work | 12.5; 0.72 | 13.6; 0.81 | stay |
| running ahead | GO, OBIB, work | | the same | |
| | `reach-path`, seconds | 0.3 | 7.0 | stays |

We expected to delete the buckets and running ahead. Neither does anything for an ontology, but each is all that stands between one shape and a cliff.

**Running ahead from the first thin round**, in place of the 65th, would make it part of the ordinary loop. In one process that saves rounds: 81 become 16 on the wine
ontology, 28 become 20 on GO-CAM, and 26 become 18 on OBIB. But it saved no time that could be measured, since such rounds are cheap there. Between machines, where they are dear,
it costs an exchange in each, and finds little unless whole predicates are broadcast, which a night of one triple must not pay for. So it still waits.
