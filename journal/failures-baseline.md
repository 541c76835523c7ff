# A night under failures: the baseline

`python3 -m benchmarks.failures` measures what [epochs](epochs.md) and [their companions](costs-that-grow.md) are to mend. [The benchmarks' page](../benchmarks/README.md#a-night-under-failures) has its scenes.

## How it measures, and why
- Each scene has a new cluster and the same night, so a ratio compares like with like. The calm night is timed once in each turn, and its noise is in every ratio.
- Crashes come twice in the time of a calm run, and not at a fixed interval, so a quicker binary does not escape them. A night's rounds are mostly shorter than that, and a rebuild's longest is not. Hence the two scenes.
- A slow node has a quota of 3.3 ms in each 10. Stopping it with signals would need no root, but would also delay a node that is nearly idle.
- Requests come at their own moments, whatever has become of earlier ones. Up to 10,000 may be open, and further ones count as refused.
- **A mistake:** at first the overload lasted until the night had ended. On a crowded machine, 0.5 had not published 6,000 triples after about a minute and a half of it. So every fault now ends after ten calm nights.

It checks each look-up, the inference of each update that waits, that no acknowledged update is lost, and the generator's answers at the end. It does not check the order of versions, which `faults/` does, and its checks have not been tried on a planted bug.
It has no scene for 200 nodes that are short of CPU, for a failing leader, or for an archive.

## Figures
All are *measured*, with `--triples 5M`, so a night has a million triples. Builds with the `fast` profile took turns, three each, on a quiet machine of 32 cores. Four groups of scenes ran side by side, on seven to ten cores each and **one disk**.
No check of the scenes that ended found a wrong answer or a lost update. Nothing between the two commits was meant to change these figures.

| | 0.5 (cb474036) | c792f003 | target |
|---|---|---|--:|
| the calm night, s | 1.45 to 1.95 | 1.34 to 2.09 | |
| `slow` | 6.7, 5.4, 5.0 | 3.6, 4.5, 6.0 | 1.5 |
| its reads refused | 828, 371, 653 | 484, 607, 677 | 0 |
| `moving`, which refused none | 6.3, 5.3, 4.1 | 3.5, 4.8, 7.2 | 2 |
| `crashes` | 1.6, 4.6, 2.0 | 1.6, 1.5, 3.4 | 3 |
| `stops` | 0.9, 1.3, 1.6 | 0.8, 1.3, 1.6 | about 1 |
| the calm rebuild, s | 2.8, 2.7, 3.9 | 3.4, 4.3, 3.9 | |
| `rebuild` | **over 10, over 10**, 1.2 | 1.6, 1.6, 1.8 | 3 |
| `saves` | 0.07, 0.08, 0.05 | 0.05, 0.06, 0.05 | 0.1 |
| an update on 8 nodes, CPU s | 0.17, 0.16, 0.18 | 0.18, 0.19, 0.17 | |
| on 32 nodes, over that | 3.8, 4.8, 3.9 | 4.8, 3.7, 4.6 | 4 on 100 |
| with 4,096 partitions, over that | 4.3, 4.4, 4.4 | 4.1, 4.5, 4.8 | 2 |
| the grouped join with 4,096 partitions | 64 to 268 | 62 to 228 | 2 |
| a node's CPU in a night on 32 nodes, over that on 8 | 1.2, 1.1, 0.9 | 1.2, 0.9, 1.2 | 1.5 on 100 |
| threads on 32 nodes | 90 to 96 | 91 to 93 | 64 on 200 |
| sockets for each peer on 32 nodes | 8.0 to 8.2 | 8.1 to 9.2 | 2 |

No slow node ever ended an attempt: the night was over before any verdict.

## What to mend in the benchmark first
- **`overload` did not end within the 88 s that its group had, in any of the six turns.** We do not know whether the cluster or the clients were to blame. `pair` came after it, and so did not run.
  Both have ended only on 60,000 triples and a crowded machine, with 0.5, once in their present form. The pair cost a rebuild and 12 s. Under overload 41% of the capacity was answered, and the night outlasted the fault.
- **`rebuild` is on an edge, and the second column is no gain.** It got nowhere in the two turns whose calm rebuild was quick, so that crashes came every 1.4 s. At 1.7 s and more it ended. Crashes should come at half of the calm run's *longest round*.
- **`saves` does not show the fault of 0.5,** which needs a night to be its run's third changeset. So it cannot show a cure either. It should keep sending files during a run.
- The calm time varies by half, so take the median of several. The join on 32 partitions costs only a few ticks of the clock, so repeat it.
- The default sizes, 12 million triples and 64 nodes, have not been run.
