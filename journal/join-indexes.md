# Ranges, records that agree, and schemas that are data

Five kinds of program took 5 to 400 times as long as in the best peer. They had two causes. The suite now has one of each kind.

## Joins that no stored order serves
Triples are found by one term at a time. So a position within a range met every range of its chromosome, and a record met all that shared its
rarest attribute.

| option | |
|---|---|
| keep literals in the order of their values, or keep an index on a combination | The only way to make a night cheap too. But it is a third order to store, merge, rewrite and delete from. Not built. |
| put an approximate value into a register, and compare exactly later | Rows would need no texts. But 41 bits hold five bytes of a string, and real codes share longer prefixes. Not built. |
| **an index for the one join** | Chosen (bdb49ce). |

A *star*, which is all the atoms about one variable, is matched first. Its rows are sorted by the terms that must agree, and form an interval tree by
the values that compare. The rest of the plan searches that. Each literal gets a range of sort keys (`rules/ranges`), so `<`, `=`, overlaps and prefixes
are one search, and agreeing records are the case with no range. The ranges err on the wide side, and the real test follows.

The planner takes an index by its cost, so a small night makes none. One that outgrows the memory is searched and begun anew.

Rows used to visit the owner of one literal, and carry its text to the owner of the other. Now the texts follow the rows to wherever those go, which serves
both comparisons and indexes, in as many exchanges.

**A wrong guess:** that the cheaper estimate should win. `cycle-5` then indexed all paths of two edges, and took 2.0 CPU seconds for 0.6. The estimates do not
know that a search ends at its first match. An index must now seem four times cheaper.

## Atoms that were taken for schema
`?a :about ?s ; :property ?p . ?s ?p ?o` has the very shape of `owl:hasValue`, so only the data can tell them apart. Every worker held the first two atoms' matches, and
made them anew in each run. Now an atom with over 16,384 triples, and over a 64th of the closure, makes its rule an ordinary join (fe30dfa). The engine had that
way already, for a schema that exceeds the memory. The price is 2 to 7% more work on GO, whose restrictions are that large a share.
The table comes back once the closure has outgrown it twice over, or else an ontology that is loaded first would slow the run that loads its data.

## What it gained
Seconds for the whole process, before and after, as medians of three on a machine that ran nothing else. The runs on one core ran side by side, and differ by
up to a third. Work is in millions, on one worker.

| | one core | 8 cores | work |
|---|---|---|---|
| `ranges` | over 20, 0.83 | | 425, 0.74 |
| `overlaps` | over 20, 1.0 | | 342, 0.90 |
| `prefixes` | 8.5, 0.13 | | |
| `agreeing` | 2.0, 0.84 | | |
| `annotations` | 3.8, 1.3 | 1.9, 0.24 | |
| `fields` | 10.0, 8.0 | 5.4, 1.7 | |
| generated, 5 million triples, `owl-horst` | 5.2, 4.9 | 1.31, 1.28 | |
| GO under `owl-el`; under `owl-rl` | 2.7, 2.5; 1.1, 1.1 | | |

The peers were not run again. What `fields` has left is one cyclic rule, with a flat profile.

## Parsing once
`overlaps` then spent most of its join on parsing times: twice for each comparison, and the start of 1970 for each range. A text now keeps its value once that has been parsed (67bcd4b, 1848b23).
With old and new at once on one core, `overlaps` and `ranges` take 0.88 and 0.84 of their CPU time. We had expected 0.6. What is left is fresh memory and misses in the tables of texts.

## The audit
`verify` tried all pairs. Now it sorts a page of the anchor's matches by their ranges, matches the other atoms once for each value that the two sides share, and searches (8afafc0, `proof/ranges`).
So the other side is read once for each page, and not once for each triple. Its test has two rules with 400 million pairs each. The old way was not timed on them.

We did not index the other side once and for all, since that has no bound on memory. The price is that the audit now shares `rules/ranges` with the engine. A test holds those ranges against every operator.

## What is left
The work of a night that adds one triple, as a share of a rebuild's, in one process, before the index of values served rules (2e07248):

| | a usual one | the worst that we tried |
|---|---|---|
| `ranges` | 0.1 to 0.5% | 1.5%, a gene on the largest chromosome, which that index is meant to mend |
| `overlaps` | 0.3% | **3.0%**, a stay on the largest ward |
| `prefixes` | 0.2%, a new code | **15%**, a new prefix |
| `agreeing`, `annotations`, `contexts` | 0.01% | |

That index cannot help the two in bold. It lists no strings, and an overlap bounds each value on one side only. They need a stored interval index. A plan has one index at most, and its star has fixed predicates.
