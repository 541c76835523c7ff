# Serializable updates

**The problem.** An update read the latest published version, and was saved with no condition. Twenty increments from four clients
were all answered 200, and left the counter at 5. One client alone lost data too: upload, `ADD a TO b`, `DROP GRAPH a`, and the upload
was in no graph. The manual said so, and offered `If-Match`, which no SPARQL client sends by itself.

An update must read the closure of everything before it. That closure exists only after a run, and a run for each update is slow.

## The options
| | |
|---|---|
| **Take turns** (3664394c): publish what waits, evaluate, save if nothing has come since. | Right, and forty lines. But one run for each update, whatever it reads. |
| Compare the terms that were read with those in the waiting batches. | Wrong, so not built. `b p c` changes what is read of `a` if the two are equal, or `p` is transitive, and `q subPropertyOf p` names neither. |
| Save a group, run, and check afterwards. | Not built. A run gives the closure after the whole group, and each member needs that of its own prefix. Every member also changes what it has read, so the difference does not say who disturbed whom. |
| Evaluate on a private closure with the waiting batches. | Not built. That is a run for each update again. |
| **Bound what the waiting batches can do**, and take turns only if that bound reaches what was read. | Chosen. |

## The bound
`query/influence` applies the rules to *patterns*. It starts from the triples that the waiting batches add or delete, and joins each with
the rest of a rule's body over the closure and the patterns so far. What it cannot list becomes a wildcard, and a test that it cannot make
passes. The upper layer needs nothing special: an atom under `NOT` or `GROUP` is a trigger, and never a premise of another trigger outside.
It gives up at a clearing, at anything that may be an `owl:sameAs`, and beyond 2,000 triples. A withdrawal or new rules count as changing everything.

What an update reads comes from its text (`query/sparql/footprint`), and not from tracing the evaluation, whose caches, estimates and tasks on
other nodes would all have had to report. A `WHERE` is then just one more body to solve, so `?s :id 7 ; :n ?v` is not disturbed by
another subject's `:n`. It also lets the test come *before* the evaluation, so the losers on a busy counter do no wasted work.

The catalog decides only that nothing has come between the test and the saving (`Position`). Each node keeps the patterns of the last
three versions, so a batch is gone through once for each node, and not once for each update.

## Fairness
A loser joins its node's queue. That does not help against other nodes, or against a stream of plain uploads. So after four more losses it opens
a *reservation*, a job for which new writes wait. The first design had the catalog enforce it. That would deadlock: the blocked writes hold
the node's turns for uploads, which the reserving update needs. Waiting before a write begins needs no enforcing, since the condition keeps the answers right.

## Numbers
Three nodes, the development build, 50 clients without pause, `owl-horst` with a domain and a superclass on the counter's predicate. No request failed.
The bound has two runs: before the version was held (see below), and after, on a machine that was then far busier. The others have one.

| workload | | sum of the counters | runs per update | evaluations per update | versions that an update waited: median, most |
|---|---|---|---|---|---|
| each its own counter, 500 updates | 0.3 | 500 | 0.02 | 1 | 1, 1 |
| | turns | 500 | 1.00 | not counted | 37, 88 |
| | bound | 500 | 0.10; 0.20 | 1.12; 1.06 | 3, 25; 2, 87 |
| all one counter, 150 | 0.3 | **3** | 0.02 | 1 | 1, 1 |
| | turns | 150 | 1.00 | not counted | 42, 69 |
| | bound | 150 | 1.00; 1.00 | 2.31; 2.24 | 47, 59; 46, 63 |
| ten share one, 300 | 0.3 | **246** | 0.02 | 1 | 1, 1 |
| | turns | 300 | 1.00 | not counted | 37, 89 |
| | bound | 300 | 0.22; 0.30 | 1.33; 1.18 | 2, 21; 2, 81 |

Updates that read are still saved one at a time, since each is tested against the one before. That is why fewer share a run than in 0.3.
Saving a node's tested updates in one command would lift that.

## Wrong guesses
- The first build evaluated 1.12 times per update on separate counters. I blamed the race for the catalog's position. The log showed that all
  55 repeats had lost their *version*: it was released after the evaluation, and dropped while the update queued to be saved. Holding it left 1.06. Those I again put down to the race, of which
  ten losses in a row count as being overtaken, but I have not confirmed that.
- `GRAPH ?g { … }` was taken to depend only on the triples inside. Random queries found `GRAPH ?g { GRAPH ?h { … } }`, which changes whenever a graph appears.
- `using-graph-uri` on an update without a `WHERE` was refused, as a parameter that is not obeyed. But a client may send one dataset with all its
  requests, as the harness of the W3C's suite does, and the protocol gives it no meaning there. It was accepted, and is now [refused again](bugs/neighbours-of-the-losses.md).

## How it is checked
The bound is held against the reference reasoner on random rules of seven kinds (2,100 cases once, 420 in every test run), and footprints against
12,000 random queries. The fault scenario `counters` replays every update alone, at its place in the order.

## What is left
- Graphs are not told apart, so `COPY`, or `GRAPH <g> { ?s ?p ?o }`, is overtaken by any change. So is everything by a new value of an inverse functional property.
- The graph store's 201 takes account of the waiting batches that name the graph, but not of waiting patches, quads or withdrawals.
