# Leaving room on the link for queries

## The problem
During a full rebuild on 50 machines, small queries had a p99 of 589 ms, in bursts ([query-load.md](query-load.md)). The run already
yields the processor. We suspected the network, which has no priorities: 49 streams of the dataflow and the copies of checkpoints each go as
fast as TCP lets them, and a query waits behind whatever has queued up, in each of its round trips.

## Reproduced on one machine
Twelve nodes of one worker, each in a network namespace, with 160 Mbit/s in each direction behind a queue of one second (`tc ... tbf`). 40 million
triples were rebuilt beside 480 small queries a second. The machine was busy with other work, so our processes had a higher priority. The same bursts
appeared, and the queues explain them: up to 5 MB stood in front of a link, which is 250 ms there.

| | p99 ms, each run | rebuild, s |
|---|---|---|
| as it was | 845, 469, 1,458 | 17.1, 20.6, 20.4 |
| send buffers of 32 KiB on the dataflow's sockets | 494 | 15.8 |
| and of 128 KiB on all others | 709 | 17.3 |
| a throttle with turns of 256 KiB, and queries that began only with the run | 366, 442 | 23.0, 19.5 |
| **the throttle of 73d92dd** | **66, 140, 83** | 19.5, 19.8, 18.7 |
| that build with the throttle off, in turn with it | 822, 850, 714 | 17.5, 18.0, 16.3 |
| the throttle, and each process sending to its peers in another order | 118, 79, 100 | 17.9, 17.2, 18.2 |

Small buffers were our first guess. But each stream still keeps its own buffer's worth in the queue, so the queue grows with the peers. The order
of sending changed nothing that we could tell from noise. Neither was committed: each was a line or two.

## Chosen
One throttle for each node (`peer/src/throttle.rs`). All that is large takes turns of 2 ms, at 70% of the link's speed: the dataflow, which
asks its node for turns, large calls and replies, and exports, whose own limit it replaces. It is on only while the node gets more than five
small queries a second. It cost the rebuild 12% there, where the link is the bottleneck.

It has to be told the link's speed. Finding that out from the delay, as LEDBAT does, was only reasoned about. It has to overshoot to learn, each phase of a
round begins with a burst, and a p99 leaves less than a second of a rebuild for that. On shared machines it would also take stolen processor time for a queue.

What is left are queues of up to 1.4 MB in front of a receiver, since senders know nothing of each other. A gigabit link clears that in 11 ms.

## On separate machines
Virtual machines of 4 cores with 60 million triples each, beside three heavy clients and an export, with the default of 1000 Mbit/s. No node that we watched sent
more than 98 MB in a second, against 160 without the throttle. One run each, at 73d92dd with the other order of sending.

| | small queries a second | p99 ms | rebuild, s |
|---|---|---|---|
| 4 machines, throttle off | 300 | 131 | 63.7 |
| 4 machines | 300 | 71 | 67.4 |
| 12 machines | 480 | 68 | 80.7 |

Without any queries those rebuilds took 45.5 and about 54 s. So on four machines the queries themselves cost more than the throttle.

At full size, with e698d91, p99 was 67, 78 and 81 ms where it had been 589, and the rebuilds took about 100 s instead of about 70 without queries.
That build also needs [fewer round trips](small-queries.md). The details are in [query-load.md](query-load.md#at-e698d91).

A large push of the catalog waits for its turns like a copy does. On a slow link with dozens of senders that could take long enough for a node
to be taken for down. It would cost only time, and was not seen, even with `--link-mbit 40` in four of the fault scenarios.
