# A planner by cost for queries

## The problem
The planner took next whatever part gave the fewest rows. So it took cross products of small parts (BSBM's first business query: 8 s, and 0.1 s in another order). It
never moved a pattern past an OPTIONAL or a BIND, and it did not see that `FILTER(?a = ?b)` is a join, which ran into the time limit.

## Options
| | |
|---|---|
| DataFusion, or Oxigraph's `sparopt` | Not tried. Neither knows that a key stands for a clique, or that a look-up is cheap in the partition that made the row, and those decide our plans. `sparopt` is greedy too, and sees no data. |
| the engine's planner | Not shared. It plans for a delta, with sets and broadcast tables, from figures that exist only in a run. What the two share is the [index of values](value-index.md). |
| dynamic programming over all subsets | Exact, but a query may have 1,000 patterns, so a greedy planner would have had to stay beside it. |
| **a beam search** (4f03119) | With a width of one it is greedy, which settles a small query. A dear plan gets a wider search, and up to ten atoms that is dynamic programming. |

Joins, OPTIONALs, MINUSes, BINDs and filters all become *atoms*, with *waits* that say what must come first. Plans are left-deep, and each atom either starts from the rows
so far or is hash-joined. A test that can list a variable's values is one more way to bind it, so `?x = <a>`, ranges, `?a = ?b` and EXISTS need no rewriting of their own.
For `=` the test stays, since the index is coarse. One side is decoded first: if both stayed keys, a clique of 50,000 would make 2.5 billion pairs.

Estimates are still read off four partitions on demand. They now count distinct subjects and objects in eight ranges of ids, since terms that were loaded together are alike.

## A wrong guess: that OPTIONAL and MINUS should start from the smaller side
All of the left side has to be read anyway, and the time went into making a row of each match. Once planned by cost they were no quicker. What helped (13336dd, 53a0008):
- Owners do an OPTIONAL, MINUS, EXISTS or UNION on the subject that they are at, and give back only the matches that need another partition.
- A variable is forgotten as soon as nothing needs it. Owners count its values, and take on as one the matches that have become equal. So `SUM(ABS(?o))` is computed once for each value.

Hash-joining a single small pattern in the middle of a chain made BSBM's first business query no quicker, since it ends the owners' work there. It is now done only for rows that have left them.
EXISTS does start from the smaller side.

## Testing
A tiny graph never has a dear plan, so random queries exercised only the greedy pass. Now each is also asked of a reader whose partitions give random estimates.
Reading the code afterwards found what no oracle could: `BIND(UUID() AS ?u)` could be moved behind a later pattern, and then was called for each row of the join. The old planner did that too.

## Against Virtuoso
Debian's Virtuoso 7.2.5 and one node of tessera had the same two cores of a virtual machine, and were asked in turn over HTTP, three times. The data is BSBM's for 20,000 products, 7.07 million triples.
Each BSBM query has one set of parameters. Sparqloscope's are those of its DBLP benchmark, in which we put BSBM's predicates of like roles by hand. A time is the median of three turns, each the best of two warm
tries (one, before). The figures are geometric means of tessera's time over Virtuoso's, and the worst query. They include what [stages](stages.md) and the new expressions gained.

| | queries | before (94c1c16) | after (0f21b72) |
|---|---|---|---|
| BSBM explore | 12 | 1.66; 11 | 1.30; 6 |
| BSBM business | 7 | 50; over 1,600 | 3.3; 51 |
| Sparqloscope | 104 | 6.8; over 10,000 | 0.71; 18 |
| **all** | 123 | 6.7; over 10,000 | **0.82** (0.77, 0.84 and 0.92 in the three turns); 51 |
| **those with the same answer** | 118 | 6.2; over 10,000 | **0.76; 12** |
| ours, of ranges, orderings and `?a = ?b` | 7 | 270; over 4,000 | 1.5; 7 |

"Over" means that a query was stopped after 10 s. Two more are left out: Virtuoso did not finish business query 4 in 65 s (we take 1.3), and refuses a path with no given end.
Five answers differ, and in each ours is what it was before. DESCRIBE is free to differ. Virtuoso sums booleans, gets `MIN` and `MAX` of strings wrong, and finds nothing for business query 5, where we find 25 rows:
that is the 51. Numbers other than a single count were compared to four digits, and answers with a bare LIMIT by their length. Virtuoso's steady 43 ms for explore query 2 looks like a delayed acknowledgement, which flatters that line.

The guess for bounds that are variables first made explore query 5 over twice as slow (982d279). It is now relied on only where the other ways are dear.

## What it costs
Parsing, planning and answering a warm look-up in one process took 19 µs and takes 22; a star 25 and 30; a chain 45 and 43; a pattern with an OPTIONAL and a filter 40 and 52. That is about 1% of such a
request over HTTP, in as many round trips as before. These are the best of 60 batches on a busy machine.

## What is left
- Estimates take variables for independent. In BSBM a product has five types and the average subject one, which still gives the first business query a worse order than the best.
- A row that goes to another partition costs about 2 µs, spread evenly over sorting, encoding and allocation.
- Nothing is planned again while a query runs. A value join between two subqueries that compute their values is a cross product.
