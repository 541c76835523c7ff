# How much a release may lose

## The problem
A delivery that lacked 88% of its diagnoses was published. The only guard was that a tenth of the graph must be left.

## Which limit would have caught it?
In the test, 88 of 100 diagnoses go from beside 4,000 readings that use the same predicates.

| a limit of 5% on | loss | outcome |
|---|--:|---|
| the whole source | 2.1% | passes |
| each predicate | 2.1% | passes |
| **each predicate and each class, and the whole** | 88% | refused |
| the rows that go, whatever comes | | Refuses each release that recomputes a column. Not built. |

The loss is net, so a file of the right shape from the wrong hospital passes. Small kinds swing widely, so one with fewer than 100 triples is exempt, unless `--min-triples` says otherwise.

## Where the counts come from
| | outcome |
|---|---|
| a profile in each release's record | A large ontology has 100,000 classes, and a purge would have to rewrite each profile. Dropped on paper. |
| the head's chunks | A rare class that loses a few members takes a whole pass. Dropped on paper. |
| **the difference, and then the latest version** | The difference gives the net change of each kind. For one that shrinks by n, the closure is asked to count only until it has 20 n, at 5%. A kind that loses five or fewer needs no question. |

At 8 million triples and a difference of 80,000 rows, the test added about 0.2 CPU seconds to a publication.
Releases that no version has yet are counted from their chunks. So is the head under `--again`, which costs a whole pass anyway.
Stored rows are counted, so under `--again` repeated lines can hide a loss.
The closure's counts include the corrections, which is near enough for a limit.

## Age
A source's age is that of its head. A publisher that is stuck sends the same files each night, and that should raise the alert too.
