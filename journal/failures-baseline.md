# A night under failures: the baseline

`python3 -m benchmarks.failures` measures what [epochs](epochs.md) and [their companions](costs-that-grow.md) are to mend. [The benchmarks' page](../benchmarks/README.md#a-night-under-failures) has its scenes.

## How it measures, and why
- Each scene has a new cluster and the same night, so a ratio compares like with like. The calm night is the median of three.
- Crashes come twice in the time of a calm run, and not at a fixed interval, so a quicker binary does not escape them. A night's rounds are mostly shorter than that. So a rebuild is struck twice in its longest round.
- A slow node has a quota of 3.3 ms in each 10. Stopping it with signals would need no root, but would also delay a node that is nearly idle. A node can read its quota, so `--slow-by neighbours` is the harder test.
- Requests come at their own moments, whatever has become of earlier ones. Up to 10,000 may be open, and further ones count as refused.
- **A mistake:** at first the overload lasted until the night had ended. On a crowded machine, 0.5 had not published 6,000 triples after about a minute and a half of it. So every fault now ends after ten calm nights.

It checks each look-up, the inference of each update that waits, that no acknowledged update is lost, and the generator's answers at the end. It does not check the order of versions, which `faults/` does, and its checks have not been tried on a planted bug.
It has no scene for a failing leader, or for an archive.

## Figures before any cure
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

The second column of `rebuild` is no gain: crashes then came twice in a calm run, which was on the edge of its longest round. `saves` sent only one night, and so could not show the fault of 0.5. Both have been mended since.
`overload` did not end within the 88 s that its group had, and `pair` came after it.

## With relief and stand-ins
The same machine and sizes, three turns each. Each turn had only one calm night, so a ratio under 1 is noise. A fault ended after five calm nights, so 5 means "at least".

| | fdc0b3c5 | with relief | target |
|---|---|---|--:|
| the calm night, s | 1.16 to 1.86, median 1.67 | 1.35 to 2.2, median 1.55 | no slower |
| `slow`, by a quota | 4.8, 5.2, 5.3 | 1.0, 1.0, 0.7 | 1.5 |
| its reads refused | 402, 431, 173 | 0 | 0 |
| `moving`, by a quota | 4.5, 5.1, 5.1 | 1.2, 1.1, 0.8 | 2 |
| `slow`, by neighbours | 5.1, 5.0, 5.2 | 1.0, **1.7, 1.8** | 1.5 |
| its reads refused | | 0, **92**, 0 | 0 |
| `moving`, by neighbours | 3.6, 3.5, 5.1 | 0.9, **2.2, 2.2** | 2 |
| `crashes` | 2.5, 1.1, 8.4 | **4.4**, 1.8, 1.1 | 3 |
| `stops` | 0.8, 1.3, 2.2 | 0.9, 0.8, 0.6 | about 1 |
| `rebuild` | 1.3, 6.8, 6.5 | **5.9, 6.9, 5.9** | 3 |

`rebuild` ends only after its crashes do. It needs [rounds in slices](epochs.md#rounds-in-slices).
The second column is from before [the mistakes](epochs.md#mistakes) about steal and the budget were mended. `crowded` has not been run to its end with 200 nodes, nor have the default sizes.
