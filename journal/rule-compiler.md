# A rule compiler

## The problem
0.1 ordered a body by its syntax, and tried every rule on a predicate against every triple with it. On other people's rules
([the suite](peers.md)) it ran out of 16 GiB on six of 31 workloads, and was 12 to 30 times behind the best peer on triangles, Andersen and Galen.
It was built in 8033a7e, and 46f79b2 added what the first measurements asked for. The present figures are in [BENCHMARKS.md](../BENCHMARKS.md).

Times below are CPU seconds of one worker on a machine that was busy with much else. They are good to about a third, which was enough.

## What the planner knows
All workers must make the same plans, because a shipped row names its plan by number.

| option | |
|---|---|
| each worker plans from its own partitions, and rows carry their order | Needs no agreement on orders. But where to *start* must be agreed, and "empty here" does not mean empty. Not built. |
| counts in the checkpoint's header | Thousands of predicates would go through the catalog in every round. Not built. |
| **counts in the exchange that ends each insertion** | Chosen. They cost no exchange, and zero is exact, so a rule with an empty atom is never run. With very many predicates their owners add them up first, which costs one. |

Counts alone cannot order three atoms, and means mislead on uneven keys. So for longer bodies the workers sample 256 *entries* of a predicate and count each
one's key. That gives the number of keys, and also the degree that a random entry sees, which is what a hub raises. It takes an exchange, and is repeated
when the predicate has doubled. `owl-horst` has no such body, so the nightly job never pays.

The search is greedy from each of up to nine starts. An exact search over subsets would not do for 64 atoms, and a beam would drop the tiny relation at the far
end, which is dear to reach and pays only later. A plan need not start from the delta: that is what makes a tiny relation written last as quick as one written first.

## Thousands of rules
An index from predicates and constants to rules does not help 5,000 rules of the kind `?x a :C . ?x :edge ?y`: a new edge triggers them all. But 0.1
already had the remedy, for its schema: a *table*, consulted between atoms. A rule's constants are a table of one row, so rules that differ only in
their constants now share a plan, and one mechanism serves both. The body's predicates are not merged, because the join order depends on them, and an
idle rule would otherwise change a busy one's plan.

**A wrong guess:** that this would be enough for DBpedia's 6,402 rules. They took 22 s, most of it in one round, in which plans with different second predicates
each scanned the new types. Now a trigger leaps to the next key that its first look-up has, as far as the next hub, whose triples lie
elsewhere. That made it 9.8 s, half of which is reading.

## Cycles
| option | |
|---|---|
| let the workers of a process read each other's partitions, and intersect in place | The quickest on one machine, but a cluster would need a second way. Not built. |
| ship neighbour lists, and intersect those | Perhaps twice as quick as what was built, but rows would have two formats. Not built. |
| **count at each atom's partition, propose at the smallest, check at the others** | Chosen. It is ordinary steps with a branch. Triangles fell from 27 s in 6.7 GB to 1.4 s in 130 MiB. |

Counting costs a hop for each atom, so it is used only if every atom's lists are expected to be longer than four. A hub counts as "many" without being visited.

## Tests on values
Only a literal's owner has its text, so the row goes there. Two variables take two hops, and the first text travels with the rows. Fetching texts to the
rows would have cost two exchanges in which the rows wait.

## What did not pay
- **Sorting narrower.** Sorting is a fifth of most profiles. Packing the bits that vary into a `u64` took 28 ns an entry against 30, and a radix sort on those 21 to 23 for
  5,000 to 100,000 entries, but 34 against 27 for 300 and 41 against 36 for two million. That was a throw-away probe.
- **Checking candidates one segment at a time**, in place of one candidate at a time, showed no gain beyond the noise. It stayed, since it is no longer.

## What is left
- Dense recursion. Soufflé's tries hold a closed grid as bitmaps, in 20 MiB; we sort, pack and file each fact twice. On the grid, 40% of the time goes to
  finding that a candidate is in none of some twenty segments. A Bloom filter for each partition should remove that, and was not built.
- Plans are left-deep. A long path with a narrow waist wants its halves joined apart: see [partial matches](partial-matches.md).
- A list that is unrolled over many rounds meets its instances in each: 500 disjoint classes with 100,000 instances take 9 s.
