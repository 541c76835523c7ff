# The fixed costs of an incremental run

## The problem
Forty of a night's 44 rounds hold almost nothing. Each took 20 to 25 ms on 8 machines, 50 to 70 on 50 and 100 on 120, so it is the
number of peers that costs. In each exchange a machine sent two messages to every other, and each had a closing for every pair of their
workers. Between those machines a packet passes through a program, and it wakes two threads. A run of one triple spent 1.3 of its 1.9 s on
120 machines in what the report called `finish`. That was all that no phase had counted, what comes *before* the first round too, which is now `prepare`.

## What was built
- **One packet for an exchange.** The router holds back the sockets' threads until both the mail and timely's report of progress are queued.
- **Closings are added up on their way.** A worker writes one, with a count for each recipient, instead of one for each. A lost or repeated
  message still shows. The sender can no longer be named, and a loss would be hidden by a repetition of the same length.
- **A broadcast is copied where its ways part**, and not by its sender.
- **Rows and columns** (dab0798). Each row and each column is a timely computation of its own, and the router hands the frontier from one to the
  next. Of 200 machines each has 26 to 28 connections and not 199. Every byte crosses twice, so a run that starts from nothing goes without, and so do
  fewer than 32 machines. That limit is a guess: no separate machines have been timed with and without. `TESSERA_GRID_FROM` moves it.

32 nodes of one worker, each confined to one core of a quiet machine, with their files in memory and no delay between them. 8 million triples,
seed 911, three runs in turn with two nights each. 0.1 is adaa883, and the others are 3a10136 before it was rebased:

| | nights, s | a small round, ms | one triple, first byte to published, s |
|---|---|---|---|
| 0.1 | 0.67 to 0.86 | 9.6 to 10.3 | 0.17 to 0.18 |
| all connected to all | 0.67 to 0.75 | 8.8 to 9.5 | 0.15 to 0.17 |
| rows and columns | 0.41 to 0.46 | 4.9 to 5.1 | 0.08 to 0.09 |

So the first three changes together gained little there, and the grid 1.7 times. On a network it adds a trip of 1 to 2.5 ms to each exchange, and saves dearer packets.

## The catalog at 200 machines
Before an attempt and before a publication, the leader looked up every segment of the closure several times, and at the publication so did
each relay in turn. One pass over all files now finds the few partitions that are not simply on their homes (bf48686). A catalog of 200 nodes
and 48,000 segments on a busy machine, the best of three, in ms: placing an attempt 59 → 23, seeing that it may publish 22 → 4, and publishing 66 → 22.

## Tried on eight nodes
Each had four workers and four cores of a quiet machine, and all shared one disk. 40 million triples, three runs with two nights each, in a throw-away build.

| | a small round without its wait for checkpoints, ms | nights, s | kept |
|---|---|---|---|
| as it was | 8.4, 9.1, 8.7 | 0.93 to 1.28 | |
| the router and the sockets' threads at the node's priority, and not the workers' | 7.1, 6.3, 6.4 | 0.79 to 1.24 | yes |
| copies that arrive during a sync share the next bundle | 8.2, 8.4, 8.1 | 1.01 to 1.28 | no |
| no huge pages in the reasoning process | 8.4, 8.4, 8.3 | 0.83 to 1.29 | no |

A third of those nights went to waiting for checkpoints, against a quarter in 0.1, whose nights took 0.82 to 1.29 s. So **with eight nodes nothing was
gained**. Small segments now go to their backups while their own disk syncs them (3a10136), which takes one sync out of that wait. That has not been timed on disks.

## What is left
- **Checkpoints.** On 8 separate machines an empty round took 7 ms with no checkpoint under way, and 18 ms beside one. A node makes 32 files and 9 bundles in
  each round, and removes most within a second. Leaving small segments in their bundles until they have lasted for two seconds would save most of that. It was not
  built, because the fault tests that damage files expect to find them. A checkpoint for every other round would leave a save one round of slack, and be slower.
- **A new process for each run** reads every segment's table of contents into fresh memory: 0.12 s of the 0.27 s that one triple took on those machines.
  A process that is started ahead would hide that.
- **The first three rounds** are half of a night on 8 machines. Their profile is flat, and a quarter of it is reading blocks.

## Going round timely's exchange
The envelopes travel on timely's channels, but outside its dataflow, and [that gain](exchange.md) was never timed alone. It still has not been. A fair trial would
put `Mail` through an `Exchange` pact in `exchange/transport`, and change nothing else. It needs separate machines, since the cost is that each receiver must tell
all senders what it has consumed: one more trip and one more packet to each neighbour, in each hop. On loopback that trip is free, and the trial would flatter it.

It has since been [timed](exchange.md#timelys-own-edges-timed-at-last), and the one packet [has gone](what-pays.md).

## On 50 machines
3 billion triples at ae7a799. Nights took 5.8, 5.4 and 5.7 s with rows and columns, and then, after a restart without them, 6.2, 6.1, 6.4 and 5.7 s. A gain of a
twelfth is within those machines' drift, so the threshold of 32 nodes is still a guess. 0.1 took 7.1 to 7.7 s. Three fifths of a night are now its first three rounds.
