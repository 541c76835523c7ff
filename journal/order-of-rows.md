# One order of rows

## The problem
Clients page with `LIMIT` and `OFFSET`, mostly without `ORDER BY`. SPARQL promises no order, but Virtuoso's pages have every row once. Ours had 62 of 100 rows
of a tiny pattern, two thirds of 300,000, and nine tenths under `ORDER BY` with ties, each page with status 200 and the right length.

The first guess was one cause, that the first fetch's size followed the `LIMIT`. Reading the evaluator gave fourteen:

| the order followed from | now |
|---|---|
| the size of the first fetch and batch, which was `LIMIT + OFFSET` | 256 rows for every query, and it grows with the batches that have passed |
| the plan, since a small `LIMIT` ruled out large hash tables | two plans, neither of which knows the `LIMIT` (below) |
| the plan, since `Closure::typical` guessed from what an earlier query had cached | deleted. That guess also turned a query of 27 ms into a cross product of 28 s |
| whether a pattern's few matches were cached, and so joined by the reader and not by the owner | the reader always joins them, and asks for them if it must (`Request::FewMatches`) |
| the plan, since tables were chosen by the node's memory | a table that must fit the memory has at most 16,384 rows on any node |
| the sizes of a shuffle's runs and shares, also by the node's memory | 4 MiB of state on any node. Only sorts still use more |
| seeds of hash tables, in the evaluator, in the owners' totals, and in the numbering of variables | tables that are gone through keep the order of insertion |
| which task ended first | outputs are taken in the order of the tasks |
| whether the trial was enough, which a `LIMIT` decides | head and rest (below) |
| where the trial ended, since cached terms cost it nothing | the evaluator charges for terms, cached or not. A trial may hold 16 MiB on any node |
| where pages ended, since retired entries counted as work until a merge dropped them | only entries that a merge keeps count. The same goes for the keys that an estimate samples |
| the members of a hub's clique, which came in the order of their pages | sorted by id |
| ties in a sort | broken by the selected values: keys by id and terms by text, so nothing more is decoded |
| the ways of spreading `DISTINCT`, of which the `LIMIT` chose one | always the shuffle |

## The options
**A. Sort every answer**, say by a hash of its rows. It is a few lines and cannot be wrong. But `?s ?p ?o LIMIT 10` would read the whole closure, and no answer would stream. Not built.

**B. Make every step keep the order of its input**, so that batch sizes cannot matter. That is the sturdiest. But a batch goes to many partitions at once, and one row with many
matches would hold up or buffer all the others. Owners could no longer merge equal matches within a page, and a shuffle cannot keep an order at all. Not built.

**C. Decide once whether to spread, whatever the `LIMIT`.** Then `LIMIT 10` must run the whole trial (65,000 entries) to learn the decision. Not built.

**D. Never spread a query that has found a row.** A filter that passes one label in a thousand would read a billion labels on one thread. It is used only where nothing else is right (below).

**E. Replay, with a head and a rest.** Chosen. Everything that shapes the order is a function of the version and of the query without its `LIMIT`. The answer is the rows that the trial finds before it ends (the
*head*, at most 4 MiB), then the cluster's rows with the head taken out as a multiset. A `LIMIT` only stops that early. The trial's rows used to be thrown away.

The head need not come from the same plan as the rest. So it uses the plan that begins with no large table, which a small `LIMIT` used to get, and the rest uses the plan that is cheapest in all. The second is compiled only
if the first had a table refused.

E needs two evaluations to have the same rows, and three things break that:

- A subquery's `LIMIT` takes other rows on one thread than in tasks. So it always runs on one thread, unless it is sorted. One over groups is given a sort, so that its groups can still spill.
- `GROUP_CONCAT`, `UUID` and `BNODE` give other terms. Those queries follow D. Sorting the parts of a `GROUP_CONCAT` would have been simpler, but people order them with a sorted subquery.
- `RAND` gives other rows. Its head is dropped, as before, and no order is promised.

Sorted answers do not rely on replay, because their plans do depend on the `LIMIT` (`TopK`, the largest groups). Their order follows from the values alone. Two traps were there. One plan may hold a key where the
other holds a term, and those break ties differently, so `TopK` is used only if it decodes no more than the plain plan. And one row that counts twice lists a clique as *a a b b*, but two equal rows list it as *a b a b*, so sorted
rows are repeated before they are decoded.

## What it costs
CPU time of one node and its sandboxes, against 0.3, on 4.7 million triples (GO, ChEBI, NCBI taxa, and made-up proteins) under `owl-horst`. The two were asked in turn, on a machine
so crowded that ratios between 0.7 and 1.5 may be noise. Each figure is the median of up to three warm tries, or of seven where it is marked. The changes were not measured one by one.

| | 0.3, ms | now, ms | ratio |
|---|--:|--:|--:|
| 80 mixed queries, all with the same answers: geometric mean | | | 1.05 |
| `?s ?p ?o LIMIT 10` (seven) | 1.3 | 1.9 | 1.5 |
| a join of five patterns, `LIMIT 10` (seven) | 4.2 | 5.6 | 1.3 |
| one pattern on a new subject (seven) | 1.04 | 1.10 | 1.05 |
| three chains on a new subject (seven) | 1.5 | 1.7 | 1.2 |
| the worst: a snowflake of eight patterns with 2,980 rows (seven) | 161 | 349 | 2.2 |
| `?s ?p ?o` with `OFFSET 2000000` (one) | 27,027 | 4,517 | 0.17 |

The snowflake has the same plan as before, and is spread as before. Probably its trial now starts small, writes rows, is allowed more work for them, and still runs out, so that the tasks
repeat more. That was not confirmed. Letting tasks resume where the head ended would mend it, but the head is no prefix of any partition.

Measured again with 15 alternating tries on a crowded machine, the snowflake took 327 ms against 289, three others 1.09 to 1.26 times as long, `?s ?p ?o LIMIT 10` 3.7 ms against 2.2, and a join with `LIMIT 10` 3.3 against 3.0.
The snowflake's head ends after between 1,000 and 1,500 rows, which cost 49 ms or more and are found again. The scan's extra time is the owners' reading and merging of blocks, in every partition.
Neither was mended. More work for each written term would keep the snowflake on one thread, but larger queries too. A first fetch from fewer partitions would cost selective scans a round trip.

In round trips, a reader that has not met a predicate yet pays one more, and so does a long scan, for its small first fetches. `LIMIT 5` of a class fetches 2 kB and not 1. Four limits in the tests of
costs were raised by one for that. A `DISTINCT` with a `LIMIT` that its head does not fill now reads everything.

## What guards it
`query/tests/suite/paging.rs` asks for pages of random and of large queries, from readers that differ in their caches, memory and segments, with tasks that end in any order. E is the brittle choice: any
new cache, or any size that follows the load or the machine, can break it. The header of `sparql/evaluate` says so.

On three nodes of 384 MiB, 1 GiB and 6 GiB, with cliques, deletions and one node killed and restarted, 293 pages of 76 random queries with 2.2 million rows were asked of random nodes. All fitted the whole answers.
