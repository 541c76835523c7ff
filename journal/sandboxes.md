# One bound for every request

Guards used to predict what a text would cost its parser ([hostile input](hostile-input.md)). They were passed twice from outside: a query of 100
bytes killed a node, and the client then carried it to the others. A guard models a library's insides, so each new library, version or syntax needs another.

## The options
- **Counting a request's allocations** was only reasoned about. An allocator needs `unsafe`, and cannot refuse: a failed allocation aborts the
  process, and unwinding out of one is undefined. It could park the thread for good, with its memory. It sees neither the stack nor a loop that
  allocates nothing, and those were half of the cases.
- **A process for parsing only** would have left the compiler and the evaluator in the node, where two of the reported loops were.
- **A process for the whole of the work** was built. The node stops it every 5 ms, reads `/proc`, and lets it go on or kills it. A query's sandbox reads
  through the node, so routing, retries and admission have stayed where they were.
- **`RLIMIT_DATA`** would need no watching. But it counts address space, of which the allocator reserves a gigabyte and the stack a quarter, and cannot
  share one amount among many processes. Not built.

An upload's sandbox takes its measured memory from the same budget as before, so uploads still wait for each other. It sends canonical text, and the
node builds the chunks. Queries do not wait for memory: beyond their share some are killed, and the smallest last. N-Triples stay in the node,
since a line has no abbreviations. Commands and Python use sandboxes for files too, or deleting the guards would have left them with nothing.

Deleted: the cost models of SPARQL, regular expressions, Turtle, RDF/XML, JSON-LD, OWL's syntaxes and rule files, and our own `REPLACE`. Kept: the limits on
what a document or an archive expands to, which protect the disk, and the evaluator's count of its rows, which is all that Python has.

## Attacks
One node with `--memory 1GiB`, one run each on a very busy machine. Peaks are anonymous resident MiB of the node and its children. Queries that loop had
`timeout=2`. "Before" is 29ef0f3, under a limit of 4 GB. The last four rows were made up afterwards, and the guards had missed three of them.

| | before: peak, CPU seconds | after |
|---|---|---|
| `((?o=?o)=?o)`, 14 deep | died at 3,199 | 422 at 144, 0.2 |
| a base of 500 kB and 20,000 orderings | died at 2,879 | 422 at 147, 0.2 |
| JSON-LD with an `@id` of 500 kB | died at 3,128 | 400 at 150, 0.2 |
| `\p{Any}` 2,000 times, in any case; the same in a rule | 12; 14 s | 2.0; 2.1 s |
| 95,000 aggregates; a `DESCRIBE` of 100,000 IRIs | over 25; 15 s | 2.1; 2.1 s |
| 140 of the first row at once | died | 251; `ASK {}` was answered throughout |
| 5,000 rules, each with a pattern of its own | died at 2,624 | 400 at 219, 0.5 |
| `ENCODE_FOR_URI` 60 deep on 900 kB | 386, 6.6 | 422 at 164, 0.6 |
| a string of 16 MB that never ends, in Turtle | 15 s | 13 s |
| an element with 200,000 attributes | 400 at once | 400 after 10 s |

The last row shows the price: what a guard refused at once now runs until a limit. It is also one of the two advisories that RustSec has for quick-xml 0.37
(2026-0194 and 0195, time and memory). The newest RDF/XML parser still needs that version, and the sandbox bounds both. The database of August 2026 has nothing
else for our dependencies, but that three are unmaintained: atomic-polyfill, bincode and paste.

## What it costs
CPU seconds of three nodes and their children, on three cores of a very busy machine, for 2 million generated triples. Medians of four alternate runs, with 0015a6f as "before".

| | before | after |
|---|---|---|
| 10,000 small queries, warm | 13.8 | 17.2 |
| `SELECT * { ?s a ?o }` | 4.8 | 6.5 |
| loading as N-Triples | 1.6 | 1.7 |
| loading as Turtle | 8.2 | 5.7 |

So a small query costs a quarter more, about 0.3 ms: two more wake-ups for each round trip. Making the node's side asynchronous should save half of
that. Turtle is cheaper without its guard. A new sandbox takes 5 ms of CPU and 3 MiB.

We had not expected the burst. When 1,000 queries a second met a cold cluster, each one that queued started a process, whose caches were cold, which
slowed the rest. Now the node keeps the estimates, the hubs' sizes and the list of graphs for all its sandboxes, and starts
one every 10 ms at most. The slowest answers then still take 1 to 2 s, against 0.5 s without sandboxes. Starting them more slowly while others keep coming back gained nothing.

## Still open
- A regular expression that a rule takes from the data is compiled unwatched, in a run's process or in an audit. Only its size is limited.
- The node renders a proof itself, and holds the replies that a sandbox has asked for.
- A client that leaves while its upload is unread is noticed only when the node reads on.
- A query in Python has no sandbox, and now no guard.
