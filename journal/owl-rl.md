# OWL 2 RL: lists as rules

**The problem.** Nine rules of OWL 2 RL read RDF lists of any length, which may be derived, shared, branching, looping, merged by
equality, or completed a night later. Other reasoners unroll each list into a rule of its own once, at load time. That does not survive a
schema that is data.

**The decision.** Lists are plain Datalog in the rule files, with *helper relations* for what is worked out on the way (ba24887, 7806ae5).
A helper fact is an ordinary entry under a predicate that is no term, so checkpoints, nights, equality and copies need nothing new. No
literal is a predicate, which leaves half of the ids free for those. A chain's partial path has three places (cell, from, to), so the cell is
packed into the predicate. The price: three such relations in a rule set, and an argument must be among the first 33 million terms of its
partition. `owl-rl` uses all three.

Helper names belong to their file. So no user's rule can read the built-in ones, and two files can both say `helper:next`.

**Short lists leave no trace on individuals.** The oracle works backwards from the last cell, with one helper fact for each individual
and cell. Nearly all real lists have two members, so those are one rule each, and helper facts start at three. For keys that matters
more than for space: pairs that agree on the last property alone are quadratic when it is `country`. With both properties in one join,
20,000 individuals in two countries take 0.2 s in either order of the key, on the planner of 8033a7e. The planner before it took 12 and 23 s.

**Two places of one list.** `AllDifferent` needs "x at two places", and a rule cannot say that two cells differ. Listing the pairs is
quadratic. A Fenwick tree gives each cell log n links, such that those forward from one place and back from a later one meet. It only has to be
complete for a straight list, since any path through a stranger one is an image of that. Seconds of CPU, unoptimised build, busy machine:

| | 5,000 members | its closure | a loop of 101 | two heads on 300 shared cells |
|---|---|---|---|---|
| all pairs | 20.7 | 64 MB | 0.05 | 0.1 |
| a tree, with the list's own cells as its levels, and links that do not know their level (7806ae5) | 6.2 | 0.9 MB | 29 | over 60 |
| a tree with ten named levels, and the level as the links' argument | 0.75 | 1.0 MB | 0.6 | 0.5 |

The last takes 3.7 s and 7.8 MB for 20,000 members. Its top level stands for all above it, so there is still a pair for each cell and each 512th.

The first tree was a wrong guess: it saved a ternary relation, and was right on every random case. But where a cell is both even and odd, links of
different levels mix, and the work grows with the fourth power. One random case in 2,000, with a loop of 14 cells, took a minute and gave it away.

For `AllDisjointClasses`, joining instances with the tree was no faster than with the pairs: 2.0 against 2.6 s for 100 classes and 100,000
instances, and 10 against 4 s for 500. Both are slow for one reason: the plan goes through a class's many partners, not an instance's few classes.
The tree stays, because it stores nothing quadratic.

**What is still quadratic.** A key of one property, or a `maxCardinality` of 1, costs a step for each pair that it makes equal. The planner
links a shared key's terms in linear time only in a rule with two atoms on data, and these also ask for a class. 20,000 individuals with
one value did not finish in 40 s and 7 GB. (Since mended: the planner now recognises any body that says the same of both terms, and they take 0.2 s.)
A key of three or more properties costs a helper fact for each pair that agrees on the last two. (Now four and three: see the end.)

**How it is checked.** The reference reasoner does not read the two files on lists. It walks each list as an automaton reads a word
(`reference/lists`). On random graphs with twisted lists, that is held against the oracle, the files against that, and the engine against
that. A proof is found with helper facts like any others, and then each is replaced by the facts under it.

**The RDF suite stays under `owl-horst`.** Two of its tests demand that domains and ranges are *not* inherited, which OWL 2 RL does.

**Contradictions** are counted after publication with the rest of [what a run changed](what-changed.md) (b63a7e0): one request to each partition,
which counts by object. The alert is on new ones. Real ontologies may have some for good, and an alert that never ends is switched off.

After a purge the version before is gone, and all contradictions counted as new. Comparing before publication would have made the purge wait for a report.
Instead the catalog keeps each version's number for each rule, which quotes no term. A purge that mends one contradiction and adds another of the same rule thus raises no alert.

**Proofs along a long list.** The search for a proof chose its best lead anew after each step back, at a cost that grows with all it has seen, and gave up
after 2,000 choices. With an intersection of 1,500 classes, a member's proof took 13 s, and `verify` walked the list again for each sampled fact. Now the
search goes on without choosing where a fact has only one derivation (3.4 s, nearly all of it round trips), and `verify` proves each helper fact once in each partition (8 s in all).

## At 3 billion triples
The guess, from 20 million triples and from 480 million without such axioms, was that `owl-rl` costs a few percent. With `generate --owl-rl` on 50 machines the answers
were right, but a night took 116 to 132 s where `owl-horst` takes 8. With the fix below, at ae7a799, two nights took 7.0 and 7.3 s.

Nearly all of that was on one or two workers, and `cls-int1` did 4.5 billion units of work for 12.5 million derivations. Its two atoms `?y a ?a` and
`?y a ?b` were joined by intersection, in which the atom with the fewest matches proposes the values. A hub's delta is spread over all partitions, so it was
not counted but taken to be "many". The other class, an old list that lies in one partition, thus proposed all its members, again in every round.
A delta is now never part of an intersection (00def4d). At 40 million triples that cut the work of `cls-int1` from 56.5 to 2.4 million.
The time of a night at 20 million had hidden it. Work by rule would have shown it, as it does not depend on the machine.

## Looking for more of that kind
A generated night grows with its base, which hides a rule that reads old data. So nights of one size were added to bases of three sizes, on four workers, at d09834c.
The figures are units of work.

| | smallest base | 4 times that | 16 times |
|---|---|---|---|
| `generate --owl-rl`, about 10,000 triples on 2 million: `cls-int1` | 814 | 698 | 698 |
| `prp-spo2` | 1,899 | 1,524 | 1,556 |
| `prp-key` | 13,814 | **53,819** | **100,402** |
| cardinalities, restrictions, disjointness, keys and chains with Pareto keys, 300 records on 15,000: `cls-maxqc3` | 3,380 | 3,380 | 3,380 |
| `prp-key` | 11,488 | 11,488 | 11,488 |
| `prp-npa` | 222 | **825** | **3,437** |

All other rules follow what is new. The two that do not were diagnosed from the figures and the code, and not by a change:
- An intersection read a list in order to count it, here the donors of each country. That is at most 65,536 entries for each list, plan and round, and none for a hub.
- `prp-npa` does as much work as there are old triples with the target that the new negative assertions name.

**A key of three was a cliff**, in a rebuild too. Helper facts began at the last two properties, and `(number country sex)` is an ordinary key.
Now (970fa6f) a key of three is one rule, and helper facts begin at the last three. The work of `prp-key`, on two workers:

| key | individuals | before | after |
|---|---|---|---|
| `(number country sex)` | 5,000 | 10.8 million | 53,000 |
| the same | 50,000 | not tried | 526,000 |
| `(sex country number)` | 50,000 | 813,000 | 526,000 |
| `(number year country sex)` | 5,000 | 15.0 million | 588,000 |
| the same | 50,000 | not tried | 45 million |

So the cliff has only moved, to keys of four or more whose last three properties say little. No fixed direction suits every key, and rules cannot count in order to choose one.
