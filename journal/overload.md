# Twice as many reads as the nodes can answer

The targets are that 85% of the capacity is answered with a 99th percentile under 0.3 s, and that a night takes three times as long.

## The problem
In `benchmarks.failures --scene overload` the night's upload, which takes a second, was still under way after a minute. So an overload stopped the main job.

**A wrong guess:** that parsing and reasoning starve at a niceness of 10. Neither an upload nor a night is lowered. They shared the core with dozens of look-ups, and the runtime's one thread with thousands of requests.

## What was tried
| | |
|---|---|
| A queue of 100 ms (439fe1a0) | The upload was still stuck. |
| A queue of 40 ms, and few look-ups at once | The night ends. But only 25 to 65% of the capacity was answered in the seconds before it, and 76 to 80% during it. |
| with 6, 12 or 24 at once for each worker | The night took 0.9, 1.6 and 4.0 times as long, once each, on a noisy host. We took 12. |
| with no admissions for 15 or 25 ms in each 60 while a large run is open (d3d0aa04) | 32 to 44% were answered, and the night was no quicker. Taken out. |

A profile of the second row showed where the core went. **A refusal cost about a third of a look-up,** since it passed all the router's layers. And confirming the version took a fifth, since few look-ups at once share few reads of the catalog.

## What was built
- **An overload is a wait of 400 ms that does not shrink** (`read/gate`), for one sender. The first rule counted any 200 long waits in a row, which the backlog of a short stall also has.
- That sender's queue is then kept to 40 ms, and it gets 12 places for each worker.
- A connection on which a query was shed has later ones refused before the router (`http/shedding`). Those are counted, but are not in the audit log.
- Meanwhile each read of the catalog waits 30 ms for more callers, as on a relieved node.

With the last two, three nodes went from about half of their capacity to all of it, under a generator that takes little CPU. They were not timed apart. [Another entry](earlier-figures.md#a-night-under-failures) has the figures of the scene.

That scene misses the 85%: it gave 70 to 74% during the night, and 50 to 74% before it. Its capacity is measured without the steady updates, which we take to be most of the difference (*guess*).

In `benchmarks.crowd`, once each on a busy machine, 1,000 clients saw 11 and 6 versions in eight seconds in place of 3 and 2, against about 16 for 30 clients. The crowd's good answers fell from 477 and 1,468 a second to 412 and 1,159.

An overload is recognised only after one or two seconds, in which answers are up to a second late.

## Reads that were refused without an overload
The scenes `stops`, `crashes`, `slow` and `moving` refused up to some dozen reads. **The guess** was that a node which stops or starts turns them away. But every one that we saw said "too many queries at once".
A build that logged the gate's reason showed three, in one turn of six scenes on a crowded machine:

| reason | refusals | nodes |
|---|--:|--:|
| the queue seemed to move too slowly | 1,381 | 7 |
| shedding | 3,812 | 3 |
| no place in 2 s | 73 | 1 |

Four of the seven had only the first reason. The expected wait was the queue's length times how long its first request had been the first. So with 64 waiting, a stall of 32 ms refused the next.
**That estimate now counts only once the first request has waited for a second.** In the next turn only the node with the busy neighbours gave this reason. The machine's load was up to 156, so the two turns say nothing about rates.

The other two reasons are true: that node had more look-ups than it could answer, and on a crowded machine nobody is relieved. Even on a quiet one, relief takes a moment, and only one node in ten gets it. So **"no read is refused" is not shown to hold.**
It would take passing on each look-up that finds a queue, as a relieved node does. That was not built: under a general overload it adds work, and it could not be measured.

An update that is only saved waited longest in the same moments as the reads did. We take its 0.15 to 0.26 of a night of under two seconds to be that wait for the core, and not the seal (*guess*).

### Did that make a slow node worse?
The final figures had 326 and 473 refused reads in `slow`, where an earlier build had at most one. So the builds before and after (e0b35b16 and 81e43563, `fast`) took three turns on a quiet machine.

| | before | after |
|---|--:|--:|
| reads refused in `slow` | 365, 160, 382 | 0, 371, 370 |
| in `stops` | 21, 17, 1 | 0, 0, 0 |
| % of the capacity that is answered in `overload` | 79, 61, 85 | 78, 73, 82 |

No loss is shown, and `stops` has gained. The earlier figure for `slow` did not repeat. These nights take one to three seconds, so single turns say little.

## What checks it
The scenario `shedding` slows the owners by a failpoint, so that 150 clients of one token overload a node on any machine. Another token's look-ups must all be let in. It catches the planted bug `shed-every-sender`.
Its first form sent one query over and over, and nothing was refused in two minutes, since nodes remember such answers.

[Strain](strain.md) has no planted bug. It changes only how long things take, and is rightly high on a busy machine, so a scenario could only assert a speed.
