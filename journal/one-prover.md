# One join and one search for proofs and the audit

## The problem
`proof` had five joins: one step backwards, a small one for the schema, the audit's, the upper layer's, and the forward reasoner's. It had two searches and two forms of rules, one for
each layer. The plan was to put proofs on the matcher of queries, and a sketch guessed 1,900 lines for 4,660. [Last time](plan-language.md#proofs-keep-their-own-order-of-atoms) that was only reasoned about.

## What was built
| | joins in `proof` | searches | lines | |
|---|--:|--:|--:|---|
| before | 5 | 2 | 4,661 | |
| **one join of its own** (159cee0) | 2 | 1 | 4,840 | kept |
| that, and the backward step on the matcher of queries (a1883a2) | 2 | 1 | 130 more | removed by 225ae3b |

**One join** (`proof/join`) solves the bodies of both layers, for proofs and for the audit. A body is a list of subgoals: atoms, tests, `FILTER`, `SET`, `NOT` and `GROUP`. The rows of all rules
go through each round trip together, and each step takes the atom with the fewest matches. The forward reasoner keeps its own, since it works in memory and modulo the equalities shown so far.

**One search** (`proof/search`) is the lower layer's. Each layer gives it a step backwards.

**On the matcher of queries,** owners joined whole bodies, with a new kind of slot for a helper relation's argument and with all rules in one round trip. So the objections of last time can be met.
But that matcher takes the atoms in an order that is fixed beforehand, here by which of their ends are bound.

The figures are means over about 30 facts of the last rounds, on 8 partitions in one process. *Read* counts the entries that the owners looked at.

| round trips; read | before | one join | on the matcher | in the end |
|---|--:|--:|--:|--:|
| Gene Ontology, `owl-el` | 237; 12,400 | 237; 12,200 | 381; 1,525,000 | 210; 7,800 |
| OBIB, `owl-el` | 95; 3,200 | 93; 3,100 | 100; 18,300 | 75; 2,800 |
| OBIB, `owl-rl` | 47; 3,500 | 47; 3,500 | 41; 4,100 | 46; 2,600 |
| GO-CAM, `owl-rl` | 68; 5,500 | 69; 5,300 | 60; 9,400 | 68; 4,800 |
| wine, `owl-rl` | 134; 7,400 | 133; 7,400 | 141; 108,000 | 153; 7,700 |
| the generator, `owl-horst` | 345; 26,900 | 363; 26,900 | 314; 69,700 | 319; 39,200 |
| OBIB, four `.srl` rules | 62; 1,500 | 57; 340 | | 57; 340 |

The proofs have the same lengths in all four, to within one step. The matcher saves an eighth of the round trips where no end is a hub. Where one is, only looking tells which atom is the narrow one: a class has
few subclasses, but `owl:Thing` has them all. An order by the statistics of queries was not tried, since those describe a predicate and not one term of it. Nor could the matcher replace anything,
as the audit must keep its own join, and the upper layer's `NOT` and `GROUP` need that too.

## What one search cost, and the cure
The lower layer's search weighs its whole graph in each iteration, and the upper layer's did not. So at first recursion in the upper layer got much slower. CPU seconds for one proof:

| | before | at first | in the end |
|---|--:|--:|--:|
| a path of 5,000 links that lead both ways | 0.8 | 10.9 | 0.4 |
| `?x :reaches ?y . ?y :reaches ?z` over 150 such links | 2.6 | 15.4 | 5.3 |

Two changes mended most of it (edfd7e1), and made the last column above. An iteration now goes on from a goal that has a derivation with one new premise, without weighing again. And the larger the graph, the more goals an iteration expands.
Taking 16 derivations at first and not 64, as the old search did, was worse: it gave up. The second proof now has 598 steps for 449.

## Wrong guesses
- **That four joins in one would save 700 lines.** It saved none, and the crate grew by 3%, half of that in comments and imports. The joins were a quarter of the crate, each was short because it did one thing, and the one that does all is nearly as long as they were together. The rest is
  equality (600 lines), the audit's tables and checks (750), axioms (300), words and JSON (330) and batches (130). The sketch's 1,900 would have to drop some of those.
- **That the audit would not notice.** Its old join kept its rows in one array and made no row for the last atom. Applying `owl-horst` once more to 1.1 million generated facts took 1.1 CPU seconds, and takes 1.4.
  Rows that hold their values inline were slower still.

It stays because a new kind of condition, or a better choice of atoms, is now written once, and because deep proofs of ontologies got quicker.
