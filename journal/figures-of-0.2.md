# The figures of 0.2

This was BENCHMARKS.md in releases 0.2 and 0.3. [The present one](../BENCHMARKS.md) replaces it. `benchmarks/plot.py` draws the picture.

Each figure names its commit and its machines. Times are the seconds in a run's report, from its start until its version is published.
The virtual machines have 4 cores and 16 GiB. They are noisy: their speeds differ by up to two, and drift from hour to hour, so compare only within a table.

![Times against release 0.1, and against other engines](../benchmarks/plots.png)

```sh
tessera bench --triples 50M --nodes 6 --workers 4 --nights 2     # the nightly job, on a cluster that it starts here
```

[docs/internals/generator.md](earlier-figures.md#timing-deletions-on-many-machines) has the commands for many machines, and [benchmarks/](../benchmarks/README.md) the other scripts.

## The nightly job
A *first run* computes the closure from nothing, under `owl-horst`. A *night* then adds 1.25% to the graph. These are generated graphs at f62ce1d, with the same load on each machine.
The larger was run once, and the smaller three times. The generator's expected answers were checked along the way, and all were right.

| | 12 billion triples on 200 machines | a billion on 16 |
|---|--:|--:|
| the first run | 77 | 43 to 50 |
| a night | 5.2 to 9.2 | 2.1 to 3.6 |
| a night in which a machine is killed | 9.1 | |
| adding one triple; deleting it, until the client has its answer | 1.0; 1.3 | 0.4 to 0.6; 0.6 to 0.7 |
| deleting 0.5% at random | **111** | 12 to 14 |
| adding that back | 8.5 | 3.4 to 4.2 |
| 2,000 small queries a second, 99th percentile: at rest | 0.072, 0.041 | 0.035, 0.027 |
| the same during a night | 0.20 | 0.086 |

**On 200 machines the deletion gave way to a rebuild** after 51 seconds. It had taken 41 in all at 29ef0f3. One [possible cause](two-hundred.md#later-800-workers-on-one-machine) has been fixed since,
but that size has not been run again.

### Against earlier releases
A billion triples on 16 machines. Release 0.1 (adaa883) and 0.2 (f62ce1d) took three turns each, with three nights in a turn. These are the best and the worst.

| | first run: 0.1 | 0.2 | a night: 0.1 | 0.2 |
|---|--:|--:|--:|--:|
| generated | 55 to 60 | 43 to 50 | 3.5 to 4.2 | 2.1 to 3.6 |
| with chains of dependent equalities | 75 to 77 | 49 to 54 | 8.5 to 9.6 | 2.5 to 3.7 |
| with a flood of duplicates | 41 to 44 | 31 to 35 | 2.8 to 3.7 | 1.5 to 2.1 |
| LUBM, as 10,000 renamed copies of one university | 21 to 22 | **22 to 24** | 0.52 to 0.88 | 0.48 to 0.68 |
| how many times quicker, by geometric mean | | 1.2 | | 1.7 |

Generated graphs were checked by their expected answers after each turn, and LUBM by the two releases' counts. **LUBM's first run is 6% slower than in 0.1.**
[Five other shapes](two-hundred.md#five-other-shapes) gave the same two means, and one of them also has a slower first run.

The generated graph was run again on 16 other machines, after the last change to the engine. Here there were about ten seconds between nights, and the answers were checked after each.

| | first run | a night | a night that also deletes 0.5% |
|---|--:|--:|--:|
| the first version that worked (47c0cab), one turn | 92 | 5.3 to 6.1 | |
| 0.1 (adaa883), three turns | 51 to 60 | 3.4 to 4.6 | |
| 0.2 (2cc3b04), three turns | 43 to 50 | 1.9 to 2.8 | 11 to 13 |

| on the generated graph, at f62ce1d | |
|---|--:|
| computing the closure anew after a change of rules: 0.1; 0.2 | 60 to 62; 36 |
| 50 clients that each send one update after another, until a query sees it: median; 99th percentile | 0.62; 0.89 |
| a night with [rules that negate and count](../benchmarks/consent.srl) over all the data (their counts were not checked in this run) | 3.1 to 3.5 |
| the fullest that any disk got in 30 nights without a pause, over its size at rest | 1.12 |

## Queries
A billion generated triples on 16 machines, at 2cc3b04. Each heavy query reads at least 3.4% of the triples. These are the best and the worst of six runs of `benchmarks/heavy-queries.py`, which also checked the answers.

| | |
|---|--:|
| `OPTIONAL`; `MINUS` | 0.8 to 0.9; 0.6 to 0.8 |
| a grouped join; the top ten; 30 million groups | 2.1 to 3.5; 0.9 to 1.2; 3.7 to 4.3 |
| small queries beside three giant counts and an export: 99th percentile (f62ce1d) | 0.038 |

On two cores and 7 million triples, 123 queries of BSBM and Sparqloscope took 0.82 times as long as Virtuoso 7.2, by geometric mean (0f21b72). **Virtuoso is ahead on BSBM**, by 1.3 times
on its explore queries and 3.3 on its business queries. [The journal](query-planner.md#against-virtuoso) has the details.

## Other people's rules
One machine of 8 cores, against the best of Soufflé, FlowLog and Nemo for each program, with their rules tuned and their compiling free. Under 1 means that tessera is quicker.

| time over the best peer's | geometric mean | the worst |
|---|--:|---|
| [33 programs](peers.md#on-a-machine-of-its-own) on one core (72c6d91) | 0.74 | 2.9 on `overlaps` and `closure-grid`, and 11 on two equivalences, whose pairs Soufflé never stores |
| the same on 8 cores | 0.62 | 1.8, and 4.5 on the equivalences |
| [10 programs that negate or aggregate](upper-layer.md#against-the-peers), on one core of another machine (11a6ffc) | 0.90 | 1.8 |

## How many machines
This is a model, drawn through the runs on 16 and 200 machines. With 60 million triples on each of *m* machines, a night takes about 2.3 + *m*/50 seconds, and a first run 44 + *m*/6.
What grows is the wait for the slowest machine in each exchange, and the cost of dividing each message among more partitions.

The generated graph has 2.4 facts for each triple. With all copies of the batches and the closure, a triple takes about 85 bytes of disk, and 70 more during a rebuild.
We take a rebuild to grow with the triples on a machine, and allow it twice that once they outgrow the memory.

| projected | a night | a rebuild | disk on a machine, and during a rebuild |
|---|--:|--:|--:|
| 12 billion triples on 50 machines | 10 s | 3 to 6 min | 20 GB; 37 |
| 12 billion on 200 | 6 s | 80 s | 5 GB; 9 |
| a year of nights later, 67 billion on 200 | 6 s, and more once the closure outgrows the page cache | 5 to 10 min | 28 GB; 52 |

Beyond about 1,000 machines the limit of 4,096 partitions would leave workers without any.
