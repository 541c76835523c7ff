# The fourth measurement: release 0.4

[The third](third-measurement.md) left many targets that had been measured only on a crowded machine, or at a small size. This one takes them to a machine of 32 cores (AMD EPYC, 128 GiB),
with release builds. [BENCHMARKS.md](../BENCHMARKS.md) has the commands.

## The first session, at babbd91e

### One node of six fails at peak traffic
Six nodes had one core and a network namespace each, with TLS, and held 10 million triples. Clients sent 1,500 reads, 10 saved updates and 10 visible ones each second, tried each once, and avoided the victim.
A night was sent half a second before each fault. The scenarios ran once each, in this order, on one cluster. All 3,096 acknowledged updates were there at the end, and no answer was wrong.

| | the longest read, s (must: 0.3) | its p99 | reads refused, of about 18,000 | the longest gap in versions, s (must: 2.5) |
|---|--:|--:|--:|--:|
| no fault | 5.9 | 2.8 | 0 | 2.8 |
| follower killed | 0.77 | 0.41 | 0 | 2.6 |
| leader killed | **10.2** | 5.1 | **2,002** | **12.1** |
| follower paused | 0.97 | 0.49 | 0 | 4.2 |
| leader paused | 0.45 | 0.18 | 0 | 3.6 |
| follower cut off | 0.60 | 0.19 | 0 | 2.6 |
| leader cut off | 0.22 | 0.14 | 0 | 2.9 |
| rolling restart (the gap must be 0.5) | 5.0 | 3.9 | 32 of 38,037 | 5.5 |

Except when the leader was killed, no 0.06 s passed without an answered read. So the long reads waited in the queue of a busy node, and not for a leader, as the row without a fault shows too.
After the leader was killed, 940 reads got "no leader answers", and 1,062 "too many queries at once". The logs were not kept, so the cause is not known.

### The others
| | runs |
|---|---|
| a first run on twelve nodes, s: even, half speed, killed at 5 s, killed at 14 s, even | 14.9, 16.3, 16.9, 15.2, 16.2 |
| a live edit on 100 million triples, median ms | 68.8, 41.4, 42.1 |
| the same in a draft, with its difference | 76.9, 75.5, 86.4 |
| `tessera validate`, s | 2.09, 2.06, 2.09 |
| Jena's SHACL, s | 71.0, 69.4, 70.4 |
| saves a second by 50 clients, 0.3 | 914, 832, 825 |
| the same, new | 1,356, 1,105, 1,271 |
| CPU for a save, ms: 0.3; new | 8.9, 9.5, 9.1; 4.6, 5.1, 4.7 |

The host was noisy during the first runs and the saves: its CPUs waited for 10% and 25% as long as they ran. The validations shared the machine with two other benchmarks, each on cores of its own.

### What went wrong
The deletions and the comparison with Virtuoso both reached a limit of 430 s that we had guessed. Only the end of each output was kept, and that was the traceback, so all their figures were lost.
Write each figure to a file as it comes, and print a summary last.
