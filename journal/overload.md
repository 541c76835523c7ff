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

With the last two, three nodes went from about half of their capacity to all of it, under a generator that takes little CPU. They were not timed apart. [BENCHMARKS.md](../BENCHMARKS.md#a-night-under-failures) has the figures of the scene.

An overload is recognised only after one or two seconds, in which answers are up to a second late.
