# What a round and a version cost apart from reasoning

**The problem.** On four nodes a night took 0.95 of 0.5's CPU, and one update as much as in 0.5. The target for both is 0.5. **They are now 0.80 and 0.77, so both are missed.**

## Where it went
Profiles of all processes of four nodes with one worker each, on 16 million generated triples and a busy virtual machine, before these changes:

| share of the CPU | a night | one update |
|---|--:|--:|
| the workers | 40% | 8% |
| routers and the dataflow's sockets | 7% | 11% |
| consensus and its log | 13% | 34% |
| the report, the kept changes and other background reads | 10% | 16% |
| the rest: files, calls, merges, scrubbing | 30% | 31% |

No function mattered in an update. It woke a thread **3,200 times, for about 40 µs each.** So what counts is hops between threads, and they follow the calls. It had eight commits, and each went to every voter three times: as an entry, as news of its commit, and in the leader's heartbeat.

## What was changed
The counts are for one update, from `strace` and the scheduler. They include what idle nodes do meanwhile.

| change | before | after |
|---|--:|--:|
| A voter's copy of the catalog is that of its own Raft instance. Heartbeats: | 30 | 6 |
| The commit that saves an update starts its run. Its effect, kept changes and report wait up to 40 ms for company. Calls of Raft: | 78 | 60 |
| A round that is not saved is reported with the next. Those calls: | 12 | 4 |
| Two versions are compared only where their segments differ, and the report remembers more of the other partitions' answers. Requests to owners: | 50 | 32 |
| Only edits that reach a source are searched for conflicts. Every row of a night's patch was looked up, without any source. | | |
| Every second thin round is not saved. MB written in a night of 51 rounds, on 400,000 triples: | 18.4 | 9.9 |

**Their CPU was measured only together:** 0.82 of a night's and 0.80 of an update's, in one turn against their parent. A release build took ten minutes, and none was made for a single change.

### Thin rounds
| option | |
|---|---|
| [a log for each member, and no commit](one-checkpoint.md) | It would save the most. Not built: it changes recovery, and there was no time to test that. |
| every third round | [Measured earlier](fewer-exchanges.md#saving-fewer-thin-rounds-measured-and-not-kept): no less CPU than every second, and more waiting. |
| every second round, whatever its size | A crash would cost two long rounds where it costs one. |
| **every second, if it and the one before changed at most 10,000 triples for each worker** | Built. An attempt still saves its first round, and no worker is more than three ahead. |

That earlier entry kept every round, since it showed no gain in time. A save now overlaps one round and not two, so a thin round may take up to 1.5 times as long where a checkpoint is slow and CPU is spare. **That has not been measured between machines.**
Tests name a moment by the count of a failpoint, so a checkpoint passes its failpoints once for each of its rounds. No test was changed.

## Figures
Release builds on a quiet virtual machine of 32 cores, on which the three turns ran side by side, each with eight cores. 0.5 went first. The answers and the fingerprints were right. [Another entry](earlier-figures.md#one-update-over-release-05) has the ratios. A night took 0.80, 0.71 and 0.80 of the CPU of 0.5, and 0.83, 0.76 and 0.86 of its time. A first run took 0.99, 0.92 and 0.96.

| turn | nights 1 to 3, CPU s: 0.5 | new | one update, CPU ms: 0.5 | new |
|--:|--:|--:|--:|--:|
| 1 | 13.0, 11.0, 12.0 | 10.5, 9.3, 9.0 | 161 | 124 |
| 2 | 13.0, 11.5, 12.3 | 9.7, 8.2, 8.2 | 159 | 123 |
| 3 | 13.1, 11.3, 11.9 | 11.1, 9.3, 9.0 | 161 | 120 |

| CPU ms for an update on 400,000 triples, once each | 0.5 | the parent | new |
|---|--:|--:|--:|
| 4 nodes on 4 cores | 152 | 127 | 89 |
| the same, with 0.3 s between updates, so that the notes share no later commit | 155 | 167 | 132 |
| the same, by 400 clients | 6.5 | 6.4 | 5.7 |
| 8 nodes on 4 cores | 267 | 276 | 228 |
| 100 nodes on 20 cores | 5,765 | 5,678 | 5,019 |

## Wrong guesses
- That workers spin while they wait. They park. The transport's cost is its four hops: worker, router, and a thread for each end of a socket.
- That a node's runtime has too many threads. With one, an update took 148 ms against 152.
- That `perf record -p` would do. Its counters are switched with each thread, and it doubled a night's CPU. Sample the cores' clock instead.

## What is left
- **An update on 100 nodes costs 22 times that on 8,** against a target of 4. Every process still takes part in every exchange, and only [one process for a small change](costs-that-grow.md#a-small-update) would mend that.
- **With 4,096 partitions it cost 5 times** as much as with the default, and was not measured again. Comparing all partitions was 10% of that, and the search for scratch files 6%. Both are gone. The rest is flat: the workers' loops (13%), a `stat` of each segment by the node and by its process (10%), the catalog's checks (5%), listing the files (3%).
- A grouped join on 4,096 partitions, and the leader's share of a large night's report, are as they were.
- An update still asks the leader for about four reads of the catalog, pings all nodes, and opens a job with a commit of its own.
- In a night, creating, syncing and deleting the files of checkpoints was 8% before these changes.
