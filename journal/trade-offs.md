# Five trade-offs, built both ways

The rivals are all in c0f9407, switched by an environment variable so that one binary could time them in turn, and were removed
in e56a921. Unless it says otherwise: `tessera reason` at 52ab534 on 30 million generated triples (seed 13), 32 workers on a quiet
machine of 32 cores, three runs. Every run gave the same 69,430,328 facts.

| design | seconds | busiest worker over the mean | derived | sent |
|---|---|---|---|---|
| **as chosen** | 3.85, 3.69, 3.30 | 1.04 | 157 M | 143 M |
| by-object entries always with the object | 4.45, 4.62, 4.42 | 1.61 | 157 M | 145 M |
| by-object entries always with the subject | 8.95, 8.06, 7.76 | 1.10 | 161 M | 123 M |
| doubling transitivity | 4.59, 4.16, 4.09 | 1.08 | 286 M | 256 M |
| no filter at the sender | 3.70, 3.58, 3.33 | 1.04 | 157 M | 157 M |
| a filter of 64 MB instead of 1 | 3.98, 3.75, 3.46 | 1.04 | 157 M | 124 M |
| no merging during a run | 3.66, 3.41, 3.13 | 1.04 | 157 M | 143 M |
| merging whenever two segments are alike | 4.90, 3.81, 3.62 | 1.04 | 157 M | 143 M |

One machine has no network, so these understate what sending costs. They were to be repeated on a cluster, which could not be had.

## Placement of the by-object order: with the object, except for hubs
Both pure designs lose, and lose more with more workers. Without hubs the busiest of 128 workers has 2.67 times the mean, against
1.21. Keeping everything with the subject balances well but shows each delta to every partition. Hub subjects came [later](skew.md).

## Transitivity: linear
Doubling nearly doubles all derivations, for the sake of a hierarchy that is finished before the 40 dependent rounds are anyway. On
one path of 1,000 edges, with 4 workers, linear took 1,001 rounds and 0.51 to 0.73 s; doubling took 12 rounds, 333 derivations for
each fact, 1.7 GB and 1.7 to 2.4 s. **On 50 machines this case would turn round**, since an empty round costs 85 ms there: 85 s
against a few. A switch to doubling once a chain's delta is tiny would get both. Component-wise closure was not built: the class
hierarchy is one component. Both were built later: see [transitivity.md](transitivity.md).

## The sender's filter: small
We expected it to remove most of a duplicate flood. It removes 9% of what is derived, and on one machine saves no time. The twenty
derivations of a late fact come from twenty *different* workers, so no sender can know. The small filter stays because a triple
that crosses a network costs more than a cache look-up; the large one costs 2 GB here for another 12%.

So the target of three duplicates on the wire for each new fact is **missed: about 20 cross**, at 5 bytes each. They are under a
third of a rebuild's bytes and a fifth of its time. Only placement could remove them: if the edges of one pathway lay on one machine,
its duplicates would die there. That means partitioning subjects by community rather than by hash, for the predicates that such rules
follow. What was done instead is in [duplicates.md](duplicates.md).

## Merging during a run: only small segments, six at a time
Never merging is about 5% faster over 44 rounds, which we had not expected, but takes 4.2 s instead of 0.63 s on the path of 1,000
rounds (one run, on a busy machine). Eager merging rewrites, and on a cluster copies, large segments for nothing. Merging between
runs is in [merging.md](merging.md).

## Two or three copies of a closure: two
The number is a setting of `tessera init`, so this needed no rival. Six nodes of 4 workers on one quiet machine, 50 million triples, at
4c3a091, three runs in turn:

| copies | full closure, s | nights, s | all disks |
|---|---|---|---|
| 2 | 6.60, 6.89, 6.64 | 1.22 to 1.41 | 3.3 GiB |
| 3 | 8.04, 7.24, 7.45 | 1.47 to 1.65 | 4.4 GiB |

A third copy costs about 12% of a rebuild, 25% of a night and a third more disk, here on one shared disk. Losing both of two copies
costs only a rebuild, since the batches have three. Two stays the default.
