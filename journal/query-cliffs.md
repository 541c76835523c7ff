# Queries whose cost followed something that they had not asked for

The data and the method are those of [packed-bindings.md](packed-bindings.md), whose gains are in these figures too, but for those of hot blocks. Milliseconds of CPU:

| | 0.3 | now | Virtuoso |
|---|--:|--:|--:|
| The properties of all classes | 5,220 | 236 | 77 |
| Two hops by any predicates | 4,449 | 261 | 67 |
| The predicates that lead to many things | 315 | 12 | 3.5 |
| The properties of all taxa | 18,133 | 296 | 239 |
| A negated path | 399 | 33 | 6.3 |
| `?s ?p ?o` with `OFFSET 2000000` | 17,239 | 220 | 60 |
| Labels, with a large `OFFSET` | 1,579 | 36 | 38 |
| A large `OFFSET` in `GRAPH` | 5,862 | 105 | 69 |
| Counting a graph | 1,093 | 183 | 32 |
| Counting a join in `GRAPH` | 310 | 48 | 13 |
| A snowflake in `GRAPH` (138 outside) | 589 | 144 | 29 |
| Classes, with `FROM` | 170 | 27 | 13 |
| The sizes of all graphs | 4,738 | 387 | 13,428 |
| Pairs that are cited together, with `!=` | 7,124 | 558 | 511 |

## A variable predicate
Entries are sorted by predicate first, so `<s> ?p ?o` made a seek under each of the store's predicates, for each key. With 10,000 unrelated predicates a query took 38 times as long.

- **A third order,** by subject first. It would add half to the closure's disk and to a run's work. Not built.
- **A set of predicates for each term, stored.** Runs and merges would pay for it. Not built.
- **Remembering each predicate's next key during a request.** That needs no memory between requests, but each request still begins with a seek under every predicate. Not built.
- **A list for each range of 512 keys, made by its first look-up and kept in the [cache](one-cache.md)** (chosen, `store/reader/by_key`). To make it costs what one look-up used to, and
  a scan of the range. It belongs to a segment, so a night invalidates nothing. A scanner that meets many keys also keeps its place under each predicate.

A look-up's work must not depend on what a merge has dropped, because pages end by it. So it is now a constant, and no longer the number of predicates.
The plan also fetched every predicate's text, to drop blank members of its clique. A large query now asks first whether any clique has a blank node.

## `OFFSET`
Hidden rows were decoded only to count the members of their cliques. Now their sizes are asked for. For a single pattern the owners send only a page's *number* of solutions, and the page ends where it would have,
so the order is the same. A page that crosses the offset is asked for again.

That left the sizes of objects in other partitions, which also kept owners from adding up most counts as soon as the closure had one clique. Like terms are numbered together, so at most 32 ranges of
sequence numbers (`CliqueRanges`) show of most terms that they have no aliases. They go with each request that counts. An offset still costs about 50 to 100 ns a row, so paging through a dump stays quadratic:
skipping by the blocks' headers would need pages that end by counts alone.

## `GRAPH`
Each pattern in a graph was a step of its own, with one round trip for the triples and one for their graphs. It is now an atom of the same search as any other. By subject it reads the quads, which lie with the subject, so stars
are joined and counted in one visit. By object it becomes two atoms: the asserted triple, and then its quad. The separate step is gone.
A block of quads is still unpacked whole for one probe, and a scan of quads costs 60 ns each.

## `?a != ?b`
It is a clause that owners decide when the keys do: one is no literal, and they differ or stand for one term. That alone left 2,047 ms, since 7 million pairs were still made one by one. Matches that differ only in counted values now
go on as one *run* (`query/owner/runs`), which ends at the value that the test excludes.

## `EXISTS`, and the console's tree
The tree of classes did not answer within 15 s at any of five levels of the NCBI taxonomy (1.04 million classes, 15.6 million inferred `rdfs:subClassOf`). There were three causes.

- An `EXISTS` of several steps stopped only when *all* rows of its batch had a solution. One leaf among the classes made it list every descendant of the others. It now starts again with the rows that are left.
- `p|q` was estimated by the predicates' averages, whatever its constant. It is now a union of triple patterns.
- A class's inferred children are an anti-join over all its descendants, which no plan makes quick for a million. Beyond 3,000 descendants the console first shows the asserted children that are direct
  in the closure too, and then looks for others. Beyond 100,000 it does that on request. Comparing the counts of descendants would have spared the button for a tree, but proves nothing if a class has two parents.
