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
