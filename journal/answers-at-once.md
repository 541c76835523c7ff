# A small request, answered by the thread that asks

## The problem
A look-up is a few microseconds of reading. But a disk may hang, and the threads that serve sockets must not, so each request to a partition was handed to a blocking thread and back.
Waking two threads cost more than the work. `verify` makes millions of such requests.

## The options
- **Larger batches.** A look-up has nothing to batch, and a proof's next step depends on its last.
- **No sandbox for simple queries.** That would gain the most, but the parser would then run outside all limits. Not built.
- **Try without waiting** (chosen, `disk/hurry`). The asking thread answers a light request itself if the segments are open, reading with `RWF_NOWAIT`. At the first call that might wait, the work is unwound and handed over as before.
  Unwinding keeps the readers of the store free of a second kind of result. Answering changes nothing but caches, so nothing is left half done.

## Figures
CPU time on a crowded machine, of a build with less optimisation than a release:

| | before | after |
|---|--:|--:|
| one value of one subject, from 16 clients | about 800 µs | 660 to 690 |
| `verify` of a cohort of 3 million triples, whose run took 2.3 s | about 36 s | about 14.5 |

Fewer layers in the router, and [hot blocks](packed-bindings.md), then made it 580 to 690. The release of 0.3 takes 480 to 610 µs for that look-up. Twice as many look-ups, and a `verify` within three times its run, were the aims, and neither is reached.
The profiles are now flat. What is left of a look-up is HTTP, parsing, planning, and the round trips between the node and its sandbox.
