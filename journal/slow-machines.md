# What many machines lose, and giving slow ones less

## The problem
With the same load on each machine, a night took 9 s on 200 machines and 3.5 s on 16. Nobody knew where the difference went.

## What a trace showed
A throw-away build of 29ef0f3 had every worker note, for each exchange, how long it had worked and how long it then waited. 50 virtual machines
of 4 cores, 3 billion triples, seed 901. The answers after the last night were right. Seconds, summed over the exchanges:

| | exchanges | in all | the mean worker works | the slowest of each exchange works | even that one waits |
|---|---|---|---|---|---|
| the first run | 196 | 94.7 | 51.3 | 90.1 | 2.4 |
| a night | 117 | 6.9 | 1.4 | 4.6 | 1.2 |

So **the network is a sixth of a night, and waiting for the slowest worker nearly half**. Counted work was even to within 7%. The machines were not:
for the same work they needed 0.85 to 2.8 s. The same two were the slowest in 90 of the night's 117 exchanges, and in 126 of the first run's 196.
A machine's time in one run predicted its time in the next, with correlations of 0.78 to 0.92.

Replaying the traces of six nights gave these sums for the slowest workers, which really took 4.2 to 5.9 s:

| | seconds |
|---|---|
| each machine gets work in proportion to its speed in the run before | 3.0 to 3.9 |
| the machines that were 1.3 times slower than the median are left out | 3.2 to 3.6, before their work is given to others |
| the four workers of a machine share its work perfectly | 3.0 to 4.2 |

The third would have workers borrow each other's partitions in every step of the engine, and was not built. The second needs the others to fetch copies.

## What was built (4936fc0, b3c9892)
Each run that is long enough measures work over busy time for every node, and the catalog keeps a moving average. Placement then gives a node's
workers two to five partitions each, in place of four. Shares of *copies* stay as they were, so a slow node only trades roles with its backups, and
nothing is copied. Shares move four partitions at a time on four workers, because one worker with a further partition holds up all.

16 machines, a billion triples, nights in turn with a switch in a throw-away build, which allowed a quick node any number. Seconds:

| | equal shares | by speed |
|---|---|---|
| the machines as they came, whose speeds ranged from 73 to 156% | 3.89, 3.57, 3.47, 3.33 | 3.61, 3.19, 3.38, 3.41 |
| one of them confined to one core | 4.94, 4.85, 8.03 | 4.26, 3.42, 4.12 |

That is 5% on ordinary machines, which is within their noise, and a fifth or more with a bad one. The first night after the confinement took 6.8 s, and the second 3.7.

**A wrong guess:** that a speed is a property of the machine alone. Rounds have a fixed cost, so a node with more partitions looks quicker, and got up to seven
for each worker. That suits a night, but two rebuilds after such nights took 77 and 89 s, where the first run had taken 72. Hence the limit of five, which was not timed by itself.

**Left:** a cluster's first run knows no speeds. It could end its attempt after loading and go on with better shares.

## Huge pages (8c74690)
The allocator asks for huge pages, so every new thread waits until 2 MiB have been cleared, which in a virtual machine may also fault in the host.

- An attempt starts two threads for each peer. On the 16 machines, starting and preparing took 0.35 to 0.7 s, and 0.15 to 0.2 s without huge pages. Adding one triple went from 0.50 to 0.78 s
  down to 0.23 to 0.26. They are now allowed once a worker has a mebibyte to deal with.
- **The slow queries "at rest" were the measuring tool's.** `query-load` starts 460 threads, and its p99 was 260 to 390 ms in the first second and 20 to 45 ms in most others.
  We first blamed the making of the threads, but starting the clock later changed nothing. With huge pages off in the client alone, the first second had 19 ms.
  On 50 machines single seconds still reached 110 and 150 ms, for reasons that were not found.

## Tried on the 16, without a gain
| | with | without |
|---|---|---|
| [creating a file for a small segment only if it lasts](bundles.md#files-only-for-segments-that-last) | 3.61, 3.19, 3.38, 3.41 | 3.63, 3.72, 3.35, 3.39 |
| idle cores kept spinning, so that a woken thread need not wait for its core | 6.22, 5.64, 6.51 | 5.90, 6.67, 6.89 |
| an allocator that never gives memory back: nights | 4.16, 3.77, 4.21 | 3.85, 4.30, 4.83 |

The machines' speed drifted by half within minutes, so compare only within a row.

## What is left of a small round
It takes 25 to 30 ms on 16 machines and 63 on 50, of which a worker computes for 2 to 6. With no segment written at all it took 21 against 37 and 41 on 16, 48 against 63 on 50,
and 6 against 11 on 4. A node's checkpoint is eight calls to its partners and 18 syncs in each round, and those are the suspects now. One exchange a round would halve
the rest, but joins of several steps need both orders of the delta at once.

## Shares in single partitions
Shares went in quarters of an even one, however many partitions there were. So whoever took more took a quarter more, and on [48 machines](forty-eight.md) of 65 to 156% the mean one was 35% idle.
They now go by single partitions, from half to 1.4 times an even share. The slowest machine's time, over that of work which could be divided at will, in the model in `catalog/tests/placement.rs`:

| | even shares | now |
|---|--:|--:|
| one of twelve at half speed, 16 partitions each | 1.92 | 1.02 |
| six of twelve | 1.50 | 1.03 |
| 48 of 65 to 156%, 10 partitions each | 1.58 | 1.05 |

A first version asked of each move that it save its giver a tenth, which stops at the first machine that is nearly typical. Now only the whole must save a tenth. So that partitions do not wander from night to night,
a speed that is measured within 5% of the known one changes nothing. A run that is loading starts a new attempt for a saving of 4%, and for up to 16% if its portions are short. It was 20%.
A rebuild on eight machines or more has portions of a quarter of the size, or under 16 million triples a worker it would learn no speed and save nothing.

`benchmarks.uneven` at b9c56120, before those last changes: twelve nodes of two workers, 300 million triples, `--partitions 288`, eight portions. Every answer was right. **The host was noisy:** its CPUs waited for 14 to 33% as long as they ran.

| in this order | seconds | over the better even run | over the mean of the two |
|---|--:|--:|--:|
| even | 46.1 | | |
| one at half speed | 45.0 | 1.28 | 1.11 |
| one killed in loading | 41.5 | 1.18 | 1.02 |
| one killed after the last portion's round | 46.4 | 1.32 | 1.14 |
| one at half speed | 43.4 | 1.24 | 1.07 |
| even | 35.1 | | |

So neither target of 1.2 is shown to be met. The one for a lost machine cannot be at every moment: the last portion's round is a fifth of the run, and has no checkpoint within it.
With the default of four partitions a worker, which holds up to 64 million triples a worker, both still cost at least 1.25 times.

Machines still do not take chunks as they are ready. From the second portion on, chunks are dealt by speed, so that would shorten only a part of the first.

## Slowness that passes
On [48 machines](forty-eight.md) a first run took three attempts, and then four. Each new one was begun because other shares would have saved 4% *at the speeds just measured*.
Among 48 noisy measurements there are always such shares. The machines' own records of those two runs show how little a measurement says. Correlation of a machine's busy time in the first portions with that in the rest of the run:

| portions seen | 1 | 2 | 3 | 5 | 7 |
|---|--:|--:|--:|--:|--:|
| the trial with three attempts | 0.17 | 0.24 | 0.29 | 0.42 | 0.59 |
| the one with four | 0.27 | 0.29 | 0.29 | 0.41 | 0.46 |

The shares changed during those runs, which lowers these figures, most of all in the second row. The new attempts lost 20 and 38 s. So they did not make the run take 24 minutes, and doing without them will not make it 20.

| option | |
|---|---|
| a higher threshold | Not built. One bad portion still ends an attempt, and the threshold would have to grow with the number of machines. |
| a machine must be slow in several portions | Not built. To relieve it gains nothing if some other machine is as slow each time. |
| moving partitions within an attempt | Not built. Every step of the engine takes a partition's owner as fixed. |
| **shares are made from the earlier portions, and judged on the next** | Built. What they would have saved there beyond 12% is summed, a lesser saving counts against them, and at 20% the attempt ends. |

A machine at half speed is now relieved after two portions, where it was one. So among eight machines or more the first portion is cut in two, and the relief comes at the same point as before.
`catalog/tests/placement.rs` has the cases: a machine that is slow once, every other time, or in turn with others ends no attempt. One that stays at 85% is no longer relieved until the next run.

We replayed both trials through the coordinator. The records have no speeds, so we took six guesses at them: busy time, or busy time over user time, to the powers 1, 1.5 and 2.
The first trial needs one attempt by five of those. The second needs one by three, and two by the three that allow for its changed shares. It did have a machine at about 60% from the upload to the end.

### Uploads
A client sent its batches to its nodes in turn, and each new command began with the first. So a loop of commands used one node, however slow or busy.
Before a file of a mebibyte or more, the client now asks the node in turn for its uploads (`GET /uploads`), and seven more unless that one is free. It takes the one with the fewest for each worker.

The count alone would not help the trial: when a slow machine begins its next file, its own node has just become free. So among equals, a node that has had no upload for ten seconds comes first.
A node's measured speed of parsing would be a better guide, but it depends on what the files hold. A file is still not divided, so the last one on a slow node sets the end. This was not timed.
