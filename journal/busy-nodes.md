# A busy node is not a broken one

## The problem
On twelve machines of one core and 4 GiB, with 150 million triples each, 0.3 published nothing in half an hour, with no fault injected. Three attempts
each loaded for 8 to 11 minutes, and each was ended before the checkpoint of round 0: by "the coordinator changed", by "node 4 is too slow", and by
"node 8 cannot reach node 11". In the third, `/healthz` took up to 2.5 s, while a plain process on the same core was never 0.15 s late.
Four local nodes of one core, with 50 million triples each, did not show it.

## The question for a cluster
What holds up a node's answers while it copies a checkpoint of gigabytes: the queue of its one runtime, a thread that sleeps in the kernel, or the network?
One machine cannot say, since it does not show the fault. Four machines of one core are the fewest with three copies and a node to spare.

## What four machines showed
0.3, with 150 million triples each. A probe on each machine timed `/healthz`, a sleeping process and a one-byte echo to the next machine. While `/healthz` was late, it
also sampled the state, the kernel stack and the scheduler's counts of the runtime's one thread. This run was not ended, but the fault showed on all four at the same moment:
when the segments of round 0 had been written. The worst two seconds of each:

| | `/healthz` | sleeper | echo | the runtime's thread ran; waited for the core | runnable threads |
|---|--:|--:|--:|--:|--:|
| while loading | under 0.01 s | 0.07 s at most | 0.10 s | 0.08 s; 0.2 s | 2 to 4 |
| machine 0 | 0.50 | 0.02 | 0.14 | 0.09; 1.43 | 6, just after |
| machine 1 | 0.49 | 0.01 | 0.01 | 0.06; 0.77 | 16 |
| machine 2 | 0.44 | 0.03 | 0.06 | 0.18; 1.60 | 18, just before |
| machine 3, which lost its leader | 0.91 | 0.11 | 0.02 | 0.13; 1.73 | 17 |
| copying, at 70 MB/s in | 0.02 to 0.15 | 0.04 | 0.13 | 0.43; 0.6 to 1.2 | 2 to 7 |

In all 13 samples the thread was *runnable*, and mostly in a page fault. Two things multiply:

- **Sixteen threads checked the new segments.** They are synced side by side, so that the file system can commit small ones together. But each is first read
  back and hashed, and for 200 MB that is work for the core. So the runtime's thread got a seventeenth of it.
- **That thread had a queue.** Each part of a copy is 8 MiB, which is decrypted and copied into fresh memory: 40,000 page faults a second. A heartbeat waits behind the parts
  that are under way. With three partners that took up to 0.9 s. Twelve machines have eight each, which fits the 2.5 s.

The sleeper was on time because the scheduler prefers a thread that has used little. So a thread of its own is enough for consensus, with no higher priority, which would need privileges.

**Wrong guesses.** That the thread slept in the kernel, on the lock of the address space or on the disk, in which case another thread of the same process would not have helped.
That the copies filled the network: the echo never took over 0.14 s. That the copy alone was the cause: by itself it delayed `/healthz` by 0.15 s at most.

## Chosen: two lanes
A call says whether it is *urgent*. All calls of `consensus` are, and so are the pings between the members of an attempt. They have their own connections, and a runtime of two to four threads
at both ends, on which Raft and the other tasks of `consensus` run too. A bit in the greeting names the lane. The urgent runtime accepts each connection and reads that bit, and hands an ordinary one over before its TLS handshake.

| other ways | why not |
|---|---|
| a port of its own | A firewall or a wrong MTU on the port for calls would no longer show in the pings. |
| more threads in the one runtime | Enough queries fill any number, and on one core they would share the same queue. |
| longer timeouts | Real failures would be noticed later, and denser data would outgrow them again. |
| always throttling copies | The link was not the cause, and its speed is only a guess (1000 Mbit/s) unless it is set. It would slow the checkpoints on faster links. |

Copies are paced where they did the harm: over 32 MiB of new segments are checked by no more threads than there are cores. The call with the last part of a file had 30 s
for checking and syncing all of it, after which its receiver was "out of reach". That limit now grows with the file.

The local test (`runs/busy.rs`) gives each node's runtime one thread, and blocks it for six seconds. It fails with 0.3.

## The second question for a cluster
Does the run that never ended now end in one attempt, and what does a pause of the leader cost it? The fault needs eight partners for each node, so this takes the twelve machines of the report.

**It does.** The build was a08891d4 before its last rebase, with 16 units of code generation. Such machines differ in speed by up to a factor of two from one day to the next.

| | 0.3, as reported | first trial | second trial |
|---|---|---|---|
| pauses of the leader's process | none | 1 s | 2.5 s, and later 1 s |
| attempts | 3, and then a fourth | 1 | 1 |
| elections during the run | | 0 | 1, in the longer pause |
| round 0 | 8 to 11 minutes, never recorded | 251 s | 274 s |
| the worst `/healthz`, outside the pauses | 2.5 s | 0.36 s | 0.48 s |
| the end | nothing in half an hour | stopped in round 9, as the disks were about to fill | **published in 715 s**: 4.25 billion triples, and 30 of 30 answers right |

No node logged a warning while either run went on. In the pause of 2.5 s a new leader was elected after 2.0 s, and another member's loading went on at its usual pace, since only the node's process was paused and not its reasoning process.

**What failed: 24 GB of disk are too little for 150 million triples.** Around round 8 the segments are merged, and a disk then has old and new ones together: 21.3 GB beside the chunks.
So the second trial kept one copy of each batch, and a reserve of 64 MiB, which left 2.3 GB free at the worst moment. The segments had their two copies. That peak is a matter for the engine.

These machines loaded twice as fast as those of the report, and 0.3 was not run on them again. So the first column is no comparison in turn.
