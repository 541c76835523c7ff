# SHACL: look-ups and queries over a version, and no stored report

## The problem
A delivery with five errors was published, and one of them merged a patient who had refused consent with one who had agreed. Jena's SHACL found all five.
tessera needed SHACL in three places: on files, as a cluster's standing report, and at the gate of a draft. The data graph is what the graphs assert, in their own terms.

All figures are CPU seconds (user and system) of `fast` builds, on 4 cores of a machine that was busy with other work, so no wall time was taken. The data is
`python3 benchmarks/shapes.py 0 196000` (10,013,048 triples), and the shapes are `benchmarks/shapes.ttl`.

## What shapes are compiled to
| option | for | against |
|---|---|---|
| Rules of the upper layer. Not built. | It maintains `NOT` and counts on all machines already. | It reads the closure under representatives, where the merged patients are one, and their error is gone. A change of shapes would need a run, and every run would wait for the shapes. `sh:sparql` needs the query evaluator anyway, and so a second way to follow changes. Older versions could not be tried against new shapes. |
| A query for each constraint. | No new code evaluates anything. | Each constraint fetches the same values again, and nodes go into a query as text. Nested shapes become nested `EXISTS` with subqueries. |
| **Batched look-ups and expressions for Core, queries for `sh:sparql`.** | A path is followed once for all of a shape's constraints, in ids, and each distinct value is tested once. | Some 600 lines walk paths, count and compare sets. |

I tried the second by writing `minCount`, `maxCount` and `class` of one property as three `sh:sparql`, for 1.2 million focus nodes. Both forms gave 314 results.
Loading alone took 5.4 s; with the Core constraints 6.7 s; with the queries 15.9 s. So queries cost 8 times as much (one run each).

The third option is not quite "no third evaluator", but it has no join, planner, store, expression or way of spreading work of its own. Its jobs are dealt out as the
tasks of heavy queries are, in the same sandboxes, and are repeated elsewhere if a node fails.

The standard runs a `sh:sparql` once for each focus node. Here a batch of focus nodes is joined in as `VALUES` wherever the standard would join the one, so every solution carries its
`$this`, and one plan serves the batch (`query/sparql/prebound`). Only `LIMIT` and `OFFSET` need one node at a time. Constraint components then took 50 more lines.

## What is kept between versions
| option | why not |
|---|---|
| The report, in the catalog or in files | It quotes terms, so a purge must reach it. It may have any size. And a triple that moves to another graph changes a result's origin, though no validation would notice. |
| Nothing | Each report would cost 16 to 20 s. |
| **The ids of the failing focus nodes, in the leader's memory** | Chosen. A report of 3,105 results is made from them in 0.6 s. A new leader validates everything once. |

The ids may be too many without harm, so a version only adds to them, and they are sorted out when they have doubled. The nodes to validate again are found by following each shape's
paths backwards from the changed triples, in the later version alone (`shacl/reach` has the argument). For a query, the paths are the chains of patterns from `$this`.
The gate needs no kept state at all: it validates the reached nodes in the draft, and the failing ones again in the base.

The leader works after the run, so the version is published no later. It holds the last version that it has validated, since a stream of edits would otherwise drop that before it is compared.

## A night
Three nodes on one machine, and nights of 100,000 new triples, alternately without and with shapes. Each figure is the CPU time of all nodes from the ingest until they are idle,
which includes the report being up to date.

| | without shapes | with shapes |
|---|---|---|
| each partition's job validates the nodes that its own changes reach (ae2748c4) | 0.72, 0.86, 1.10 | 2.93, 4.04, 2.91 |
| few jobs list the reached nodes, and those are validated once, in large batches | 0.57, 0.50, 1.13 | 1.06, 0.93, 1.31 |

My wrong guess was that one stage would do, since a node is reached from only a few partitions. It cost about a tenth of a whole validation for a hundredth of the data. Every job asks every
partition for each step of each path, and a patient's samples and results lie in several partitions. I did not measure those two causes apart.

So shapes add 0.2 to 0.5 s to such a night. That is 1.2 to 1.9 times its CPU time, against a goal of 1.5 times its length; but this night derives almost nothing, and no run waits for the validation.
Ten single updates took 2.09 s with shapes and 2.19 s without.

## Against Jena
| from the file | runs | memory |
|---|---|---|
| Jena SHACL 5.6.0, parallel collector, 10 GB of heap | 149, 133, 136 | 5.9 GB |
| `tessera validate` | 17.3, 16.1, 16.4 | 0.7 GB |

That is 8 times less. Jena's main thread alone, without its collector, took 75 to 78 s, and tessera's work is spread over all cores. The 2,932 results are the same in focus node, path, value and component.
A third of tessera's time is loading. Batches of 32,768 nodes instead of 8,192, together with merging sorted focus nodes with their entries instead of searching, took it from 17.6 to 16.2 s.
The largest item in the profile was passing over unwanted terms in the dictionary's blocks (12%).

## What the checks found
- pySHACL 0.40.2 differed in 2 of 600 random cases. It follows `[ sh:inversePath ( :p :q ) ]` as `^:p/^:q`, as its source shows. The cases for it now invert only single predicates, and all agree.
  A fixed example covers the rest.
- The W3C's tests require that a time without a zone has no order with a near one that has a zone. Queries take UTC for it, so `sh:minInclusive` cannot just be `>=`.
- One Core test has `sh:nodeShape` on its data, which is also its shapes graph. So an unknown `sh:` property is refused only on a shape.
- At first a focus node's values had to fit the memory, which an inverse path from a hub does not. They are now taken in pages, if the path has one step.
