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

## A straight list
That still left jumps. An intersection of k atoms was 2 + k + k² steps that named each other by position, so every rewrite had to renumber them, and
`gathers` and the limit on births were fields that every look-up tested. Since 050c2b7 a plan has no jumps, and the upper layer's anti-join, map and reduce were added to it as plain steps.

| was | is |
|---|---|
| `Intersect`, `Count`, `Branch`, and a `next` in every step | one `Intersect`. A row that is shipped inside it says which *visit* it is for (`join/intersect`). |
| `Lookup`, `LookupAllowed`, `LookupSet`, `DoublePaths`, and `born_before` on the atom | one `Lookup`, with a `Take` that is chosen once for each list and not for each match |
| `gathers` on the atom, which also hid the broadcast tables | a `Gather` step before the look-up |

Two other ways to lose the jumps were only reasoned about. With count, propose and check as three operators, a row must carry a mask of the atoms that it has met, so a triangle's row takes two
cells for one. With one layout for all visits, rows would not be sorted by the key that is looked up. The change cost 100 lines and no time that could be measured.

## One way to send a set
Rows carried sets, and conclusions had *records* that did the same with an outbox, a message and an inbox of their own. Neither can simply go.

| CPU time on 4 workers, without | `path-9` | `barbell` | `andersen` | `cspa` |
|---|---|---|---|---|
| sets in rows | over 3 times | 2.9 times | | |
| sets in conclusions | over 3 times | | 2.4 times | 2.0 times |

So a conclusion with a set is now a row of predicate, subject and set (f84de13), in the same outbox, and merged by the same code (`rows`). On 12 programs it and the deletions
of 7d1b5fd took 0.99 to 1.03 times as long. It saved 42 lines, where we had hoped for 300: the two had shared their table of sets already.

Making the conclusion an ordinary last *step* would save about 100 more. It was not built, since it takes one more exchange in every round, and expands the sets before those of different rules have met.

## Proofs keep their own order of atoms
The plan was for proofs to use the matcher of queries. They do use it for each look-up, but they join by themselves. That matcher follows a fixed order for one list of patterns. A step of a proof
asks about all rules at once, lets each goal choose its narrowest atom, and cuts each off at a limit of its own. With one search for each rule, the 200 round trips of a deep proof would become
thousands. The matcher also cannot see the argument of a packed helper relation. This was reasoned about, and [built later](one-prover.md).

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
