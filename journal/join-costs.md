# Dense recursion, cycles, and bodies of other shapes

## The problem
After [the rule compiler](rule-compiler.md), tessera was level with the best peer by geometric mean, and eight programs missed the bound of 1.5.
[A review](join-review.md) had left a list of costly shapes. And all of it had been tuned on the suite that it was measured with.

Times are CPU seconds of one worker. The machine was so busy that two runs of one binary differed by 40%. So old and new ran **at once on one
core**, where they share its noise: a change that does nothing then shows as under 3%. Rows cannot be compared with each other. All counts agreed.

## What the profiles asked for
Three commits: 319a24d, d6949b1 and b8307fd. They were measured only together.

| the time went to | now |
|---|---|
| searching some twenty segments for a candidate that is in none | A partition gets a **Bloom filter** over this job's segments, once the searches that it would have spared exceed the cost of making it. A short job never has one. |
| searching a block once for each of many candidates | The candidates go into a small hash table, and the block's packed records are held against it. |
| sorting the union of many sets | If their terms lie close together, each is **marked in a table of bytes**. |
| counting, branching and checking, in an intersection whose lists are all at hand | Those are **intersected in place**. A long list is counted from its blocks. |
| idle rules | A rule waits under a predicate that it lacks. Rules that differ only in their tests on values share a plan. |
| a round of very many passes, which was quadratic | The delta's own segments are merged. |

| | a7eaf67 | b8307fd | | a7eaf67 | b8307fd |
|---|---|---|---|---|---|
| `closure-grid` | 6.7 | 4.2 | `path-9` | 8.7 | 3.2 |
| `closure-random` | 2.8 | 2.5 | `cycle-4` | 1.5 | 1.1 |
| `closure-nonlinear` | 3.7 | 2.6 | `cycle-5` | 1.05 | 0.65 |
| `cspa` | 3.0 | 2.5 | `triangles` | 1.8 | **1.9** |
| `andersen` | 3.1 | 2.7 | Galen | 6.9 | 6.8 |

## Programs that the engine had not seen
Some forty new ones: Dyck reachability, data flow, field-sensitive pointers, access control, trees, cycles of up to eight, cliques of five, joined cycles.
Most cost what their output does. Three cliffs were mended, in 198f1c0.

| shape | cause | before | after |
|---|---|---|---|
| `path-6` with three atoms in the head | Sets need a head of one atom. | 22 | 1.3 |
| `path-6` with a type on each end | A variable was a set only if the body used it once. | 5.9 | 0.84 |
| two triangles with an edge between them | The second was searched for each instance of the first. | over 28 | 0.83 |

- **Each atom of a head gets its own plan.** The alternative was to teach sets, factors and projection about several atoms. That would keep one join, but it
  has to carry every variable that any atom needs. Apart, the worst case is as many joins as atoms, and there are never more than 16.
- **A variable becomes a set where the body last reads it**, and not only where it is bound.
- **Rows that may be alike are gathered if the rest of the plan costs eight times more than that**, whatever the estimate of duplicates says. It had expected 635 rows in
  all where each hub made thousands. Being wrong now costs an eighth. The exception is rows that are alternative ways to a known head: shipping them would lose the next gain.
- **A loop ends once a match has got as far as a step that uses nothing bound since.** This replaced two special cases: an atom that binds nothing of use, and a head that is known.

## Fewer partitions for a small input
`reason` always had 64. Each costs every round a segment, and splits every set that is shipped.

| partitions | 1 | 4 | 16 | 64 |
|---|---|---|---|---|
| `rule-chain`: 3,000 rounds | 1.2 | 1.6 | 2.1 | 3.7 |
| `path-9` | 1.3 | 1.2 | 1.3 | 3.8 |
| `closure-nonlinear` | 2.9 | 2.0 | 1.8 | 2.4 |
| `andersen` | 4.3 | 2.9 | 2.6 | 2.8 |
| `tiny-first`: 3 million triples | 2.5 | 2.3 | 1.9 | 1.6 |

So the number now follows the size of the input, from 16 to 64 (67b31ba). A cluster's is unchanged.

## What it costs the nightly rules
`reason` under `owl-horst`, three times, with 0.1, a7eaf67 and d07254c at once on one core. The last also has the quicker loading and sorting of the same days.

| | 0.1 | a7eaf67 | d07254c |
|---|---|---|---|
| generated, 5 million triples | 6.2, 6.2, 6.4 | 6.2, 6.3, 6.6 | 4.9, 4.9, 5.4 |
| LUBM, 2.6 million | 1.23, 1.08, 1.08 | 1.27, 1.12, 1.11 | 1.24, 1.07, 1.09 |

On 16 quiet cores LUBM was level, but the generated graph went from 0.72 to 0.89 s to **0.98 to 1.02**. A profile put that on `--count`, which had come
to count a closure with cliques on one thread (aca7fda), and not on the rounds.

## What did not pay
None of these was kept in the history.
- **Sending the by-object entries of subjects with the same new objects as products.** `projected-product` fell from 1.05 to 0.85 s, and from 243 to 135 MiB. It was meant for
  equivalences, and did nothing there: each member already has a few of its pairs, so no two lists are the same.
- **Remembering whether the rest of a body has a match**, by the variables that it reads. No program changed by 3%. The planner does not know that a search ends at its first match,
  so it binds the head last, and leaves no such rest.
- **Searching without branches**, in intersections and in the Bloom filter: within 3%, though each had a tenth or more of a profile. The time is the cache's misses.
- **Records for sets of fewer than four objects**: 5% slower on `closure-grid` and on parity.
- **Merging 12 or 24 segments at a time** in place of 6: 7% quicker on the grid, 7 to 22% slower on `cspa` and `andersen`.
- **Skipping the sender's filter while it drops under a third**: 2 to 10% quicker on one core, 6% slower on data flow. What it would cost on a network was not measured.

## What is left
- **The cost of a fact.** It is packed in two orders and merged in both, where Soufflé sets a bit. The grids' profile is flat: no part has over a tenth.
- **Equivalences** store their pairs. Not doing so would change every reader: queries, export, deletion and proofs.
- **A set cannot be filtered.** In `?c :sub ?a . ?i :left ?a . ?i :right ?b . ?c :sub ?b`, each pair of `?c` and `?i` is a row: 21 million in Galen, and three quarters of its time.
  Intersecting the set of `?c` with the list under `?b` would avoid them.
- **Long cycles** are searched depth first: one of six takes 3 s on 100,000 edges, and one of eight over 19.
- `?a :v ?b . ?c :w ?d . ?b math:equalTo ?d` compares all pairs: over 22 s for 30,000 values on each side.
- **Cycles on many workers.** With 16, the edges are too many to broadcast, so `cycle-4` ships 16 million rows and takes 0.48 s, against 0.70 with one.
- The rest of [the review's list](join-review.md#not-mended): cycles and paths under any predicate, and equivalences in other spellings.
