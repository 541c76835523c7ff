# Small queries beside a night: four lanes, and three priorities

## The problem
[On 48 machines](dumps-on-many-machines.md) the slowest 1% of a machine's small queries took over a second in a tenth of the minutes. They may take 1 s, and should take 0.1.
And among 200 nodes [an upload to the leader deposed it](late-peers.md#figures).

## What the machines showed
In a night of 21f3c8a3 on 48 machines, a probe on every sixth timed `/healthz`, and sampled the threads' states and their waits for the core. No query failed.

- The median minute had a p99 of 0.22 s. 21 of 720 were over 1 s, and **16 of those were one minute: that in which all nodes begin to send each other hashes.**
- On the leader, which was slow, the one thread of the runtime then ran for 0.8 s in ten, and waited 4 to 5 s for the core. It decrypted every message of 47 peers, and each message's handler
  started a blocking thread, at the priority of look-ups. So had the threads that stage and compare. The node had 53 threads, and `/healthz` took up to 0.5 s.
- The leader changed its list of nodes that are short of CPU 1,456 times in the trial, mostly for a quarter of a second. Each is a commit, which wakes every node.

**Wrong guesses.** That reads wait for the catalog's syncs behind a night's writes: the machines waited for their disks about 1% of the time, and the runtime's thread was ready in the late samples that we read.
That reads cost the leader much: among 200 local nodes, 200 reads a second took it from 17.5 to 17.3% of a core, and a voter from 1.5 to 3.4%. Its load is all heartbeats and pings.

## The options
| | |
|---|---|
| Lower everything, and give only look-ups and HTTP a prompt runtime. | New code would be low by default. But reports and checkpoints of thin rounds would be too, and a request's task-local values would have to cross runtimes. Not built. |
| Send every large call through a low runtime. | A handler inherits that priority, and a large task would pass it on to the sandboxes of look-ups. Not built. |
| **A call names its lane: ordinary, urgent, Raft or bulk.** | Chosen. Hashes, files, spilled rows and the requests of heavy reads are bulk. Their runtime, its blocking threads and the threads that stage and compare have a niceness of 5. |
| A longer slice for low threads (`sched_setattr`), so that others preempt them | Built behind a switch. The median node's p99 was 35 and 33 ms with it, and 30 and 35 without. Dropped. |

A niceness of 5 lies between look-ups and runs, so that copies keep ahead of the run that makes them. We tried 0 and 10 too, and could not tell them apart here. The real leader's waits speak against 0.

## Figures
16 local nodes with a secret, each with its sender and 10 checked queries a second on a fifth of a core, and a night of 32 million rows. Optimised builds of 21f3c8a3 and of the lanes, once each, on a crowded machine.

| the slowest query of each second | before | with the lanes |
|---|--:|--:|
| while files are staged | 0.12 to 0.79 s | 0.11 to 0.57 s |
| while they are compared | 0.46 to 1.37 s | 0.17 to 0.53 s |
| the first three seconds after a start, with no night | 1.6 to 2.6 s | 1.5 to 2.8 s |

With a whole core for each node, the median node's p99 was 34 and 46 ms before, and 30 and 35 after, and the night took 3.8 and 4.2 s against 3.7 and 4.7.
On a fifth of a core it took 27.9 s against 29.7. Each later night of that cluster was slower again, so this does not show whether the lanes cost the night anything. Real machines must say.

**The last row was a storm of sandboxes.** A node that was late had queries waiting, and started a sandbox every 10 ms for them, at 8 ms of CPU each: up to 18, where one or two would do.
Now one starts at a time, and a slow start is followed by a pause as long. A sandbox was also stopped and measured after each reply that had taken 5 ms, which only a late node paid. Now only its own time counts.
A burst of 20 first look-ups on a node with a fifth of a core took 1.06 to 1.17 s and 19 sandboxes before, and 0.36 to 0.48 s and 1 to 4 after, although that was a debug build.

Two more changes were not timed. The leader's timers for all nodes end on a common step of 25 ms, since waking had a quarter of its profile. And where shortages of CPU flicker, one must last a second before it is recorded.

## The other promises
Local nodes under quotas, once each.

| | 0.6 | 21f3c8a3 | with the lanes |
|---|--:|--:|--:|
| CPU of six nodes for a look-up, at 600 a second, in ms | 2.8 | 3.0 | 2.4 and 2.7 |
| twice the capacity, without updates: the share of it that is answered | 110% | 107% | 127% |
| four large counts on the leader of 16: small queries that fail; their p99 | | 0; 0.26 s | 0; 0.33 s |
| the last of those counts | | 11.5 s | 13.0 s |
| one of six falls to a fifth of a core: look-ups that fail; their p99 | | | 0; 0.05 s |

The first row moves with the machine's load by more than the builds differ, and its profile is flat: switching threads has 11%, and nothing else over 6%. The second is over 100%, as the capacity is that of clients that wait.
The p99 under that overload was 3 s in all three builds. `benchmarks.failures --scene overload`, whose updates and night take their share, was not run again.

## What is left
- **The leader of 200 starved nodes can still be deposed.** The script gave 4 elections before, in one run, and 1, 0, 1 and 0 with Raft's own threads. The first of those had 495 refusals among 2,800 queries, and the others 11 at most, against 12 before. We did not find out why.
  The worst seconds are the first: each node shakes hands with three voters, they are late, and after a fixed 25 and 100 ms every read asks the others and the leader too. Those times should follow the delays, as the hedges of look-ups do.
- A node that is slower than the others, with no quota or neighbour to show for it, is not relieved. Nor is one among nodes that all have quotas: at a third of the others' CPU it refused 3% of all look-ups, when it got more than it could answer.
- With syncs of 0.6 s on every node, a restarted cluster of seven was not healthy after two minutes. We did not look further.

## What it costs
Each node has two threads for Raft and up to eight for bulk, and one more connection to each peer that it sends bulk data to. Beside a merge, staging now gets three quarters of a core, where it got nine tenths. Under an overload of queries it gets a third of what it did.
