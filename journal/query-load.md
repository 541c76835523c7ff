# Queries under load: hedging, admission, and first figures

## Decisions

The alternatives here were only reasoned about.

- **A slow copy gets a competitor after 40 ms**, rather than a timeout and then a retry: a paused node looks healthy to
  the catalog for seconds, and a timeout short enough for the p99 would fail cold reads. (Now 20 ms:
  see [below](#reading-the-code-with-50-machines-in-mind).)
- **Queries are sorted by what they have cost**, not by estimate: estimates are poor for filters and paths, and a
  hostile query would be written to fool them. The first rule counted round trips. But a count over a giant class makes
  few, each of them large, so owners now report their work.
- **A version is kept by a catalog job only for exports, and for queries past 5 s.** At first every heavy query opened
  one: two consensus writes each.
- **Owners are asked for a version and a partition, not for files**, so merging segments needs no care for readers.

## Figures

`tessera query-load` at ac2a594: 20 million generated triples (46 million in the closure), five nodes of four workers
and the load itself on one 32-core machine, **whose load average from other work was 70 to 90**. 460 connections, 2,000
queries a second, one run of 15 s each. No errors and no wrong answers in any.

| small queries | p50 ms | p99 ms | p99.9 ms |
|---|---|---|---|
| alone | 3.3 | 39.5 | 57.8 |
| beside 3 heavy clients and an export (208 MiB/s) | 7.3 | 53.1 | 79.8 |
| the same, while four nights were ingested and published | 8.4 | 51.0 | 103.0 |

The target of 50 ms at rest is missed by 3 ms there. The machine matters more than that: at d554bc1, the second row had a
p99 of 92 ms, and with a load average near 100 a run had over a second before any fault. A small query cost about 2 ms of
CPU over all nodes, a third of it in switching threads.

With one heavy client, and a fault in mid-run:

- A node paused: p99 of 125 ms for three seconds, then 20 ms. That is more than one hedge explains; the cause was not found.
- The catalog's leader killed: no answers for about 2 s, as every query needs a linearizable read; p99 was 16 ms again 4 s
  after the kill.

One export through one node gave about a million lines a second.

On 50 machines with 3 billion triples, a first run had a p50 of 13 ms but a p99 of 300 to 400 ms, nearly all from its first
two seconds; afterwards p99 was about 50 ms. Connections were being made and segments opened. So nodes now open a version's
segments when it is published, and the load connects before its clock starts. Later figures at that size are
at the end.

## Reading the code with 50 machines in mind
These were found by reading and counting, not by measuring at that size.
- A count's first wave goes to all 800 partitions before the query is known to be heavy. It ran at full priority, and being slower than
  the hedge, it made every node a suspect and was sent twice. Wide requests now yield the cores and are given 250 ms.
- Heavy replies were encoded, byte by byte, on the threads that serve look-ups. Heavy work now has the priority of a run, encoding included.
- The loser of a hedge was dropped with its connection. It is now left to finish, so the hedge can come at 20 ms.
- Naming a hub asked every partition for its aliases, once for each node and version. A node now asks about all hubs when a version
  appears, which also connects it to its peers.
- The linearizable read is two shared round trips, with a wait for the one in flight before each. The query now runs meanwhile.
- One export could fill its node's link. It is held to 64 MB/s while that node is being queried.

Then measured: four nodes of four workers with 20 million triples, all confined to the same 8 cores, beside three heavy clients and an
export. Runs of 4 s in turn, load average 26 to 32, with no error or wrong answer. The old build also has the older engine.

| small queries, ms | p50 before | p50 at 1b1ebbd | p99 before | p99 at 1b1ebbd |
|---|---|---|---|---|
| at rest | 24.5, 23.7, 31.1 | 2.9, 2.8, 2.7 | 83, 64, 82 | 16, 12, 10 |
| during a rebuild | 18.5 | 4.3 | 56 | 44 |

With a node killed, the worst second had a p99 of 25 ms. The price is the export, which went at about 55 MiB/s where it had gone at 200. With a load
average over 100 from other work, the new build had a p99 from 70 ms to several seconds; the old one was not measured in turn with it there.

## At full size
3 billion triples on 50 machines of 4 cores, with round trips of 2 to 5 ms; some machines lost a tenth or more of their CPU to other tenants.
At about 5b90d40, p99 was 45 ms alone and 60 ms beside the heavy clients. During a night it was 261 ms, because of two seconds at the
publication that had 690 and 480 ms. Reading the code gave five causes. d4163ff removed all at once, so we do not know the share of each.
- All 800 partitions were merged at once: 1,600 changes to the catalog, each pushed to 50 nodes. Merges are now held to about 100 a second.
- Each of those changes made every node look through all of the version's files for its own.
- Every query waited until its node had all of those changes. It now waits only if its node lacks the latest version.
- Each of 50 nodes asked each partition about the aliases of thousands of hubs, and each time they were counted anew.
- Apart from publication: a join with a new key spent a round trip on an estimate. A key is now taken to be typical if its predicate has few matches for each.

Every run of small queries that we made follows. Each had new keys, and a build that also logged a line for each query. All but the first were beside
three heavy clients and an export of 55 to 60 MiB/s. None had a wrong answer or an unanswered small query.

| | commit | seconds | p50 ms | p99 ms | p99.9 ms |
|---|---|---|---|---|---|
| alone | d4163ff | 10 | 13.6 | 41.5 | 73 |
| at rest | d4163ff | 12 | 15.8 | 46.6 | 70 |
| at rest, the hedge at 7 and 20 ms in turn | d4163ff | 48 | 13.8 | 43.6 | 77 |
| at rest, from 20 s after all nodes were restarted (first second: 174 ms) | d0ac721 | 30 | 14.3 | 49.6 | 152 |
| at rest, from 10 s after a night | d0ac721 | 20 | 15.4 | **52.7** | 83 |
| at rest | d0ac721 | 30 | 14.6 | 45.2 | 71 |
| two nights, of which about 20 s fell within the load | d4163ff | 40 | 17.4 | 73.8 | 113 |
| a night, its publication and most of the next (worst second: 159 ms) | d0ac721 | 30 | 18.9 | 81.6 | 144 |

So the target at rest is met with little to spare, and was missed once. Under this load a night took 6 to 10.5 s.

At d4163ff we killed a plain node, which no second's p99 showed (46 ms at most), and 14 s later the leader. The three seconds after that had a p99
of 1,901, 1,122 and 253 ms, and the fourth 45 ms; over those 36 s it was 1,582 ms. The export, which the leader served, broke off with an error.
The same at d0ac721 gave no figures: the two nodes happened to hold both copies of a partition, so queries were refused and retried until we stopped the load.

We expected an earlier hedge to cut the tail, and saw no difference between 7 and 20 ms. The slow queries are those whose own node is slow, in each of
their 3.7 round trips, and no other copy helps with that. During a night, the slowest on the one plain node that we looked at were waiting for the leader,
which was also coordinating the run and exporting. Not tried: sending a term's text along with its pattern, which would save one round trip.

## During a full rebuild: missed at first
At 3726ec4, with 3 billion triples on 50 machines and the load beginning with the rebuild, 140,000 small queries in 70 s had a p50 of 21 ms and a p99 of
589. None failed or was wrong. 46 of the seconds had a p99 of at most 100 ms. The bursts came in seconds 7 to 12 (up to 982 ms), 23 to 25 and 33 to 36, and
shorter ones later. The cause has not been looked for. The first burst falls within the loading of terms, so we suspect that the dataflow fills the links, on
which queries have no priority. Copying large checkpoints and the merges left from the run before are the other suspects.

## At e698d91
The cause was the links: see [throttle.md](throttle.md). With the throttle and [fewer round trips](small-queries.md), on 50 machines and 3.1 to 3.5 billion
triples, beside three heavy clients and an export. Every run that we made follows. No answer was wrong, and no small query failed.

| | seconds | p50 ms | p99 ms | p99.9 ms |
|---|---|---|---|---|
| at rest | 20 | 15.6 | 44.1 | 66 |
| at rest | 20 | 14.7 | 42.3 | 80 |
| at rest, from about 10 s after the leader was killed | 30 | 12.4 | 34.7 | 48 |
| two nights, with their uploads (worst second: 168 ms) | 36 | 13.7 | 82.2 | 172 |
| a rebuild of 98 s from about its 14th second, and 18 s of rest (389 ms) | 105 | 15.5 | 78.0 | 180 |
| the same, with a node killed in round 30, and 105 s long (395 ms) | 110 | 14.4 | 81.0 | 193 |
| 13 s of rest, and all but the last 5 s of a rebuild of 103 s (222 ms) | 110 | 12.1 | 67.1 | 160 |
| the leader killed; the slowest query took 2.05 s | 25 | 10.1 | 1,814 | 2,012 |

One more run gave no figures. Our script killed the leader and then its successor too, and we stopped the load when it had not ended. Probably those two held both
copies of a partition, as happened once before. With two copies and 50 machines that is so for about half of all pairs.

**A mistake in measuring:** at this size `query-load` prepares for 17 s before it sends its first query. We noticed only when a killed leader left no
trace, in the third row. So two of the rebuilds had begun without the load, and we made the third to cover the loading of terms: its p99 was at most 58 ms
in any of the first 20 seconds. The run at 3726ec4 above was started in the same way, so its first burst probably came after the terms were loaded.
