# Small queries: each partition on the way is visited once

## The problem

On 50 machines, the slow ones among small queries were slow in each of their [3.7 round trips](query-load.md#at-full-size).
A query asked a constant's partition for its id, and then the same partition for its triples. It asked a result's
partition to match it, and then the same partition for its text.

## Options

Only the last was built.

- Patterns that carry their constants as text, for the owner to resolve. The plan would then be made without knowing
  whether a constant is a hub, or an alias of one, and every step would need a second kind of key.
- Owners that pass bindings on to each other. With calls that are answered, that is as many hops, and a slow
  node in the middle could not be passed over.
- **Owners send, unasked, what the reader will want next, and the reader keeps it for the version** (4a046ae,
  `query/src/recent.rs`). With a constant's id come the matches of its patterns, if there are 64 at most. With a small page
  come the texts of those of its terms that the owner has. Plans and keys are as before, the estimates for these patterns are
  exact, and anything missing is asked for as before. So aliases, hubs and views needed no cases of their own.

## Counts

The first 1,200 queries of `query-load`, less 40 for warming, by one reader of 2 million generated triples in 200
partitions. A request is for one partition. Keys that come again make the means less than the counts for a cold key.

| | round trips for a cold key | mean round trips | mean requests |
|---|---|---|---|
| look-up | 3 → 2 | 2.89 → 1.77 | 2.89 → 1.77 |
| star | 3 → 2 | 2.91 → 1.84 | 3.90 → 2.39 |
| join with an inferred class | 4 → 2 | 3.84 → 1.84 | 3.84 → 1.84 |
| chain from a literal | 5 → 4 | 4.79 → 3.59 | 4.79 → 3.59 |
| all | | 3.65 → 2.31 | 3.89 → 2.44 |

The first column is from `tests/suite/cost.rs`, which also has `<s> ?p ?o` going from 4 to 2, and an ASK for one triple from 2 to 1.
The chain's data lies in four partitions, each named by the one before, so it cannot take fewer. A key that is an alias, or
that comes from VALUES, DESCRIBE or a filter, or starts a path, still takes a round trip for its id alone.

## What is left of the time

We expected the evaluator to matter. In a profile of six nodes on a busy 32-core machine, at about 2 ms of CPU a query, 30% went to
switching threads. The leader used over twice the CPU of a node that does not vote. Two changes followed (ca7d5cd).
The machine was too busy to time either, and could not delay packets.

- The linearizable read runs beside the query. It takes a round trip to the leader and one from there to the voters, with
  a wait for the read in flight before each, so it had become the longer of the two. At 40 queries a second and 9 ms a read,
  a third of a node's queries would wait for another's. A node now has up to three in flight. The leader still has one, so
  its work for the voters does not grow. A lease would save the read, but would rest on clocks.
- Each query mapped a stack of 256 MiB and unmapped it: 5% of the CPU, and an interrupt for each of the process's cores.
  A short query now runs on its thread's stack. The deepest that we could write still passed on a sixteenth of that stack.

Not tried: answering light requests on the thread that read them. It would save two wake-ups a round trip, but a read from disk would hold up others.

## Found on the way

- An ASK or EXISTS over one join that found nothing never looked at its time limit, nor became heavy (fixed in 4a046ae).
- `FILTER(?x = <a>)` drove only plain triple patterns, and only for IRIs. With a string, `||`, a union, a path or a subquery, it read whole predicates:
  1.7 s to over 3 s on 10 million triples, and since 2b5e204 under 10 ms. `STR(?x) = "..."`, numbers, and `?x = ?y` still read every candidate.
