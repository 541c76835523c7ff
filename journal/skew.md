# Skew: hubs among many partitions, hub subjects, and the budget

Loads are counts of `Figures.work`, with four partitions a worker and the input dealt evenly. They were taken by exchange, with
instrumentation that was not kept. *Busiest* is one worker's total over the mean. *Sum* adds up the busiest worker of each exchange,
which is what time follows. CPU time by thread was tried first, and was too noisy on a busy machine.

## Hub objects were missed
`work` had left out what joins read, duplicates, equality and the mirror. With those counted, the busiest workers were the owners of
middling classes. An object needed 256 entries in one partition to become a hub, which with 800 partitions is 200,000 in all, so
there were 73. Now it needs eight different subjects in a sample, and to seem a quarter of a partition's delta and 4,096 in all.
They must be different, or a chain of superproperties would make a hub of every object.

| generated, seed 5 | busiest before | after | sum before | after |
|---|---|---|---|---|
| 80 million, 200 workers | 1.15 | 1.08 | 1.63 | 1.23 |
| its first two nights, of 1 million | 1.15, 1.23 | 1.12, 1.19 | 1.95, 2.13 | 1.70, 1.82 |
| 40 million, 200 workers, the size of a real night | 1.42 | 1.19 | 2.07 | 1.39 |
| 10 million, 1,000 workers | 10, by the old count | 2.38 | | 6.0 |

"Before" is 2d60fbb without the new threshold and before [records](duplicates.md); "after" is about 5b90d40, whose count also has
each distinct candidate once more. The threshold alone took 40 million to 1.26 and 1.48. The small nights are flattered: 13% of their
work is every worker fetching the mirror. The price is 1,500 hubs instead of 73, and 16 more exchanges in a full closure, 3 in a night.

**What was left** was mostly the gathering of links at worker 0: 0.17 of the mean in a night, 1.37 with 1,000 workers. Taking turns
would have improved the total and saved no time. It [has since gone](equality.md#fewer-exchanges). A small
night's sum also holds chance, since a late round has few subjects for each worker.

## Hub subjects
One partition must decide whether a triple is new, also for a subject that becomes a hub later. Only reasoned about:
1. *Move its old triples.* That needs tombstones that survive merging, and moved entries that are not taken for a delta.
2. *Ask both the old place and the new.* Every candidate then passes through the owner after all.
3. *Split by predicate.* That misses a subject with thousands of predicates.

Chosen (5b90d40): **the object's owner decides**, and keeps both entries. It already has every old triple by object, so nothing
moves. The exception is an object that was a hub first, so each hub has a date (`store/layout.rs`). An owner passes on what it should
not have got, so exactness does not depend on senders. They only spare it the first flood, by withholding what is beyond a quota.

We had guessed that mirroring a hub subject's own few triples would do. On a transitive predicate, each of its triples sent a row to
its owner, and records then flooded the owner of its parent. d3b7fb8 mirrors what points at it too, and keeps its objects out of sets.

| 128 workers | busiest before | after |
|---|---|---|
| a tenth of 20 million triples (`shapes.py hub-subject`) | 2.92 | 1.32 |
| all of 10 million, transitive, with two parents | 17.8 at 5b90d40 | 1.57 |

What remains is the quota's start of 4,096 from each sender, which does not grow with the data. A start of 1,024 cost ordinary
data five more exchanges. The property tests make hub subjects of one to eight triples. Nine mistakes were planted by hand, in the
dates, the routes, the amendments, the rewriting and the mirror, and each made them fail.

**Left open.** A query, or a rule whose predicate is a variable, asks every partition for each row that has a hub subject and no
object. The first flood of records goes through the owner. Checking a batch asks the owner first.

## The budget
Candidates beyond the budget are absorbed in further passes. Each worker has an allowance for the hubs' triples in the mirror, and
gives up what does not fit. The schema's part was [bounded later](memory.md).

d4144e1 against 5b90d40, in turn on a quiet machine of 32 cores:

| | before | after |
|---|---|---|
| one subject with 30 million triples, 4 workers, `--memory 1GiB` | 1.06 to 1.28 GiB, 13.5 to 15.7 s | 0.75 to 0.78 GiB, 8.3 to 10.5 s |
| 5 million generated, 1 worker | 4.24 to 4.36 s | 4.37 to 4.70 s |
| 30 million generated, 32 workers | 3.06 to 3.69 s, median 3.30 | 3.21 to 3.59 s, median 3.47 |

So **ordinary data on few workers is about 5% slower**, which it was not meant to be. A profile shows no single cause: the quota,
the filter in `pass_on`, and look-ups among the hub subjects, which the representatives of giant cliques become, have about 0.5% each.
