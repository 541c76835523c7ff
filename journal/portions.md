# Loading in portions

## The problem
Loading and inserting what was loaded made one round, which is 45% of a first run, and two thirds of a dense one. A failure lost all of it, the report showed nothing meanwhile, and the
speeds of the machines were known only when it was too late.

## What a portion leaves behind
| option | |
|---|---|
| A changeset of its own, with a fixpoint | Not built. It makes a first run a series of large nights, and cannot divide a replacement. |
| Terms, quads and entries, with the joins put off | Not built. It would save the most. But each portion would probe all earlier ones, the first join would read a delta of many overlapping segments, and equality and deletions would need a state between portions. |
| **Terms, and its changes as one sorted run** | Built. Nothing takes effect until the last portion merges the runs, so patches, replacements, withdrawals and nights need no case of their own. A partition beyond the memory writes such runs anyway. |

To the engine a portion is a changeset that ends in a round without triples. The header is unchanged: a *pending* segment in each partition marks the state. The catalog keeps the changeset and a count of its chunks,
with a hash of their list, since a refill may cut a batch elsewhere. If a subject turns out to be a hub in a later portion, its owner sends the earlier changes on at the end.

## A slow machine
The plan was that machines take chunks as they are ready. I did not build that. By the profile, the work that goes with a chunk is about a sixth of the run, and the rest goes with the partitions.
So the leader notes the speeds after each portion, shares out the next by them, and ends the attempt if other shares of the partitions promise to save a fifth. The new attempt loses part of one portion.

With four partitions a worker, whoever takes one more has five. So a slow machine, and also a lost one, cost at least 1.25 times for the rest of the run. **The target of 1.2 needs more partitions.**

## What it gave
`python3 -m benchmarks.uneven`, at 3739c1a5: twelve nodes of two workers on 32 quiet cores, 120 million generated triples, in turn. Portions had 1 million triples a worker, an eighth of the default, so that there were five. Every answer was right. Seconds:

| | in one round | in portions |
|---|--:|--:|
| no failure | 10.0, 9.2, 9.0 | 9.9, 9.8, 9.7 |
| one node killed after 2 s | 12.6 | 12.4 |
| after 3 s | 13.8 | 11.5 |
| after 4 s | 14.3 | 12.9 |
| those over the median without failure | 1.37, 1.50, 1.55 | 1.27, 1.17, 1.32 |

So the target is missed. The last portion's round, which merges and inserts, is still a quarter of the run.

**The slow machine was not measured there.** The script confined each node to its cores, but missed the reasoning process that the node had started ahead, and all times were those of an even cluster.
On a crowded machine, with two nodes of which one had two thirds of the other's speed, the run changed its shares after the second portion, and took 12.5 s against 13.6, once each.

## What it costs
Five portions took 6% longer by the medians above. In a profile of 24 million triples, eight portions took about 4% more CPU time, and shipped 5% more. The pending runs are also copied, at about 2 bytes a triple.
Two thirds of that time was confirming terms that an earlier portion had numbered. Passing over a dictionary's records now takes one look-up each, which was not timed by itself.
Hence at most eight portions, and none of under 8 million triples a worker, which take some four seconds.

## Left
- A rebuild from the batches has one portion if any of their records are sealed, since only the members know those chunks.
- Progress is counted in whole portions.
- With 512 MiB a node, the workers spent 14% of all samples in the kernel, mostly on page faults, because the allocator gives freed memory back after 10 ms. On nodes of 1 GiB, 300 ms saved no more than the noise, and raised the peak from 194 to 258 MB.
