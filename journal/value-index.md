# An index of values, in the dictionary

## The problem
An id says nothing of its literal's value. So a range read the text of every candidate, in a query and in a night of one new range under a rule.

## Options
Only the last was built.

| | |
|---|---|
| values in ids | 41 bits hold no date beside a partition, `01` and `1` are two terms, and a literal's triples would no longer be spread by its hash. |
| a third order of triples, by predicate and value | The best for queries. But a night would need the value of each old literal that it uses, and deletion, merging and equality would have one more order to keep. |
| made in memory when a query first needs it | Free for nights, but the first query reads everything, it needs a share of the memory, and every run is a new process. |
| **the dictionary lists its literals by value too** (4f03119) | A literal is listed once, when it is new. The entries go into the run that already finds terms by their hashes, so merging, checksums, copies and purges needed no change. |

A key is a class and the top 41 bits of a double, which tells apart nine digits, or a few seconds. A range errs on the wide side, and the real test follows. The literal's triples by object lie in the same
partition, so the look-up that follows is local. The keys come from the parser that expressions use, so the two cannot disagree on what a number is.

Its weakness is that it knows no predicates. A query's planner counts the literals in a constant range, and scans the predicate if that is cheaper. For bounds that are variables it has to guess.

## Figures
One node on a virtual machine of 4 cores.

| | without | with |
|---|---|---|
| about 70 of 1.5 million positions, among 128 million generated triples; three ranges, three times each. Without: the same filter on `?x + 0`, with the same answers | 490 to 730 ms | 3 to 11 ms |
| a generated night on 30 million triples; median of 27, in three turns | 0.59 s | 0.58 s |
| their first run; median of three | 10.3 s | 10.8 s |
| a night of 500,000 triples that each have a new date or decimal; median of 15, in three turns | 0.29 s | 0.33 s |
| a first run of 8 million such triples; median of three | 2.3 s | 3.0 s |

The nights compare 94c1c16 with 4f03119. **So a night of nothing but new values costs about 1.15 times as much.** We did not profile it.

## Rules
A few rows that bound a value on both sides go to every partition, which reads its index (`Seek`, 2e07248). In the test, a night of one new range among 12,000 positions does less than 300 units of work. With more than
some tens of rows the [index made for the join](join-indexes.md) still wins. One new *position* is bounded on one side only, by each of two predicates, so it still reads all the ranges of its chromosome.

## Orderings
We meant to walk the index from its top. But that finds the largest *number*, and in `ORDER BY` any string is above it. That a predicate has no strings cannot be told without reading its objects, nor that it has no dates, of which
other predicates may have billions. So `ORDER BY ?x LIMIT 10` sorts the predicate's distinct objects, which owners list without reading their subjects, and matches the rest only from the first few (53a0008). That serves dates,
ratings and strings. **With over 50,000 distinct values, each is still read,** by all nodes at once. Two bits for the class in a literal's id would mend it.
