# Joins at the owners: what a row costs

## The problem
Three changes had each made queries a little slower than 0.3: [one order of rows](order-of-rows.md), [narrow columns](narrow-tuples.md) and
[paged tables](segment-container.md). Snowflakes took 1.1 to 1.6 times the CPU, and `?s ?p ?o LIMIT 10` 1.5 times.
Against Virtuoso the picture was worse than the clock had shown. On 75 queries in UniProt's style, over a closure of 10.7 million triples, tessera used
**1.57 times its CPU** (geometric mean). It had kept up on the clock only by using every core. A step of a join cost 1 to 2 µs a row, against about 0.13.

All figures here are CPU time of one node and its sandboxes, through HTTP, as the median of two or three warm tries on a crowded machine. Take differences under a third for noise.
The answers were compared with those of 0.3 and of Virtuoso.

## The limit
A probe of a sorted column costs 50 to 150 ns, and an entry 2 to 4. Everything else is carrying the row: from the owner to the node's thread, through a socket to the sandbox,
into a list for its next owner, and back.

## What was tried

| | a snowflake of 8 patterns | one of 12, with filters | a triangle | groups by year |
|---|--:|--:|--:|--:|
| 0.3 | 222 | 2,426 | 290 | 248 |
| before | 349 | 2,686 | 324 | 264 |
| A. ids inline in each binding | 247 | 2,007 | 322 | 192 |
| B. all bindings in one list of words; C. stragglers; D. room for the trial | 76 | 886 | 139 | 96 |
| E. narrow words, one table for decoding, rows handed over | 75 | 824 | 118 | 86 |
| Virtuoso | 113 | 311 | 160 | 13 |

Milliseconds. B, C and D were built together, and not measured apart.

**A** was the first guess: that allocating a vector for each binding was the cost. A small vector removed that, and gained a quarter at most. A binding of 96 bytes was still
moved seven times and encoded twice for each hop, mostly into memory that the sandbox had just given back to the system. It was never committed.

**B** (`query/request/binding`). A binding is a header and one word for each *bound* variable, so a wide query costs no more than a narrow one. The node copies the list, the reader
sorts offsets into it, and only an owner unpacks a binding. Raw words of 8 bytes made replies 14% larger than before, which a test of costs caught, so a message has only the bytes that some word needs.

**C.** One binding in eight, with eight partitions, finds its next look-up in the same partition and gets a step further. Each depth was followed up by itself, so a chain of *n* patterns
split into up to 2ⁿ ever smaller batches. Those that are ahead now wait, and join the next page's.

**D.** The regression of the snowflakes was the trial, as had been guessed: it ran out shortly before the end, and the stages found every row again. A join that is expected to need at most three
trials' work is now given that much. One that needs all its rows, and far more work, skips the trial. Neither depends on a `LIMIT`. Raising the bound for *every* small enough plan was wrong:
a filter over one large pattern divides well among tasks, and a test said so.

**E.** When a stage began with rows, each row was a seed of its own, so owners could add nothing up across them. Rows that differ only in the patterns' variables are now handed over whole.
Counting the properties of a class went from 469 to 236 ms. A filter of one variable is applied once to each term, before the term is copied.

**A glance.** `LIMIT 10` asked every partition for a page, and each listed all its predicates and merged eight blocks of every segment. A scan now asks one partition for 32 rows first, which costs longer
scans one round trip. It went from 3.0 ms to 1.6, against 2.1 for 0.3.

Results were written by parsing each literal again, and a few bytes at a time through a trait object. They now borrow the text, and go through a buffer.
A sandbox keeps freed memory for up to 100 ms, and not 10: page faults had been about a seventh of the profile. Doing that on every node was wrong. At `--memory 512MiB`, what a query's tasks
kept got its sandbox killed, and a test said so. The delay now follows the room that a task has.

**Hot blocks.** Only runs had kept the blocks that they read again and again, so one warm snowflake made 23,000 calls to read 32 MB, and checked all that. A node now keeps them too, within the
room that it already had for [pages of tables](one-cache.md). Three snowflakes went from 23, 161 and 36 ms to 18, 114 and 24. A block must first be read about twelve times, so only repeated work gains.

## The result
With the [cliffs](query-cliffs.md) mended too, the 75 queries take **0.62 of Virtuoso's CPU**, and 0.44 of 0.3's. Without hot blocks it was 0.80 on one node, and 1.15 on three.
Grouping by year still takes 6.5 times Virtuoso's, and one negation 5 times. That negation and several queries of a few milliseconds take 1.15 to 1.35 times as much as in 0.3.
Two of those were traced, and make the same round trips as there. 0.3 was a release and this a `fast` build, and how much that explains was not measured.

## What is left
A step costs 0.4 to 0.8 µs a row, of which the store has about a third. The evaluator's rows are still a vector of 32 bytes for each variable of the query, and numbers and dates are
fetched and parsed as text. Grouping pays for both. Rows in columns would be the next step, and a rewrite of the evaluator.
