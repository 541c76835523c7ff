# Rules, queries and options written to hurt

Most of the guards below have since been replaced by [sandboxes](sandboxes.md).

The random tests draw small cases, so they show that answers are right and say nothing about cost. These were found by reading
the code and then trying the binary, on a busy 32-core machine. No wrong closure was found: 600 random graphs with vocabulary
in every position agreed with the outside oracle.

| input | before | now |
|---|---|---|
| A rule with two unrelated schema atoms, 60,000 triples | their product was built on every worker: abort at 9 GB | only atoms reachable from one subject are schema |
| A rule with an atom that only has to exist, 200,000 triples | stopped after 25 s | such an atom takes one match |
| Two rules of 15 atoms that differ in one | comparing them was stopped after 25 s | rules of over 8 atoms are compared as written |
| `--workers 1000`, one triple | abort at 9 GB; 300 took 2 GB | at most 128, or one for each core |
| `--memory` with few open files allowed | failed | the limit is raised, as a node does |
| A 100 kB prefix or subject, used 10,000 times | over 1 GB each in the parser; a node of 512 MiB reached 5 GB | refused before parsing |
| 1,500 regular expressions in one filter | 1.3 GB, and past its time limit | four in a formula, the rest one by one |
| `REPLACE` with `.*[^A-Z]\|[A-Z]` on 100 kB | still running after 15 s, with a limit of 2 s | refused over 64 KiB |

## Choices
The alternatives were only reasoned about.

- **CONSTRUCT remembers hashes within the query's memory**, and fails beyond it, where it used to forget and repeat itself.
  Spilling to disk would lift the limit; instead, a plan that cannot repeat a row remembers nothing.
- **A subquery keeps its hash join, and fills the table on demand.** Passing it the outer rows would break its scoping and its
  groups. Passing it the distinct values of the variables that it always binds does not. Each value is evaluated once, so a hub
  among them is not counted again for each batch.

## Clients that take too much
The first limits bounded each term and each request, but not their sum. These are from debug builds on a very busy 32-core machine,
before and after a007299 and d4144e1. The uploads are four at once, to a node with `--memory 256MiB`.

| | before | after |
|---|---|---|
| 80 MB of N-Triples; 2 million short lines of blank nodes | 789; 1,333 MiB | 104; 116 MiB, all saved |
| Turtle: 6 million unlabelled blank nodes; 200 brackets, each with a predicate of 1 MiB | 1,916; 893 MiB | 400 at 107; 73 MiB |
| RDF/XML: 2 million `rdf:ID`s; a collection of a million | 900; 2,467 MiB | 400 at 66; 39 MiB |
| 1 GiB of newlines as zstd | 25 CPU seconds | 0.9 |
| 1,500 unfinished queries of 1 MB, with 1 GiB | 1,599 MiB | under 286 MiB |
| 6,000 strangers with heads of 90 kB | could take every connection | a reader is answered in 0.1 to 0.8 s; 161 MiB |
| 6,000 strangers on the port for peers | 738 kB of log | one line |
| rules: a prefix of 1 MiB used 150,000 times | over 2 GB | 400 in 0.05 s |

Parsing N-Triples from a stream is as fast as before: in release builds, the medians of 14 alternate runs were 3.4 and 3.7 million triples a
second, with a spread of 2.5 to 4.3.

- **Memory is counted as it is used.** Reserving each upload's worst case was only reasoned about: one stalled Turtle file would have taken
  the whole budget of a small node. So every part of a reader asks for room as it grows. In the first version a stream gave up its right to
  overdraw after each piece, while keeping what its parser held; the test then stalled until uploads timed out. Now it keeps the right until
  the streams together are back within their share.
- **The allocator was most of the excess.** With uploads held to 64 MiB the node still reached 312 MiB. It was 229 without huge pages, and 100 once
  freed memory was also returned after 10 ms rather than a second. Nodes of under 2 GiB now start with those settings ([later](memory.md), of under 4).
- **Unlabelled blank nodes are counted, not forgotten.** The parser gives them random labels, which cannot be told from written ones of the same
  form, and those may recur at any distance.
- **Strangers are evicted, not queued.** A limit for each address would hurt clients behind one proxy, and a queue can be filled.

## Still costly
- Copies that arrive from other nodes, exports and connections' buffers have an allowance in `--memory`, but nothing holds them to it.
- A rule file may take about 128 times its 2 MiB while it is checked.
- Whoever has a token to write can still keep other uploads waiting by sending slowly.
- An atom with a free predicate is looked up under every predicate of its partition. With 200,000 predicates and as many
  subjects, `{ ?s a :C . ?s ?p ?o } => ...` was stopped after 25 s. We thought that curing it needs a third
  order. Keys and predicates now [leap over each other](duplicates.md#what-it-costs-elsewhere); this case was not timed again.
- Schema atoms are mirrored on every worker whatever `--memory` says, and a rule over reified statements makes all of them schema.
- One search of a regular expression cannot be interrupted. Its worst case has since been bounded (`sparql/regular.rs`).
