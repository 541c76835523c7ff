# The baseline, and what came after it

## The engine's first figures
`tessera reason --count --canonical` on generated N-Triples in memory, parsing included, on a quiet machine of 32 cores, at 52ab534.
The counts equal the reference's.

| input | closure | cores | seconds | input triples/s | closure facts/s | peak memory |
|---|---|---|---|---|---|---|
| 10 M | 22,751,046 | 1 | 13.7, 10.2, 10.4 | 0.96 M | 2.2 M | 0.74 GiB |
| 10 M | | 32 | 1.31, 1.15, 1.12 | 8.7 M | 20 M | 2.2 GiB |
| 100 M | 232,234,856 | 1 | 148 (one run, beside other runs) | 0.67 M | 1.6 M | 5.9 GiB |
| 100 M | | 32 | 11.5, 10.8, 10.2 | 9.3 M | 22 M | 9.9 GiB |

## The baseline
The tag `baseline` is **47c0cab**. Its figures on separate machines were taken at d40335b, which has the same engine and store, and
lacks some of its fault handling, tests and documents. Virtual machines of 4 cores and 16 GiB; one run each, every answer checked.

| | 8 machines, 480 M | 50 machines, 3 B |
|---|---|---|
| ingest | 18.8 s | 19.1 s |
| full closure, to publish | 56.2 s | 81.6 s |
| ordinary nights | 3.2, 3.3 s | 8.6, 9.6 s |

We had guessed that the loop would be bound by sorting and the night by checkpoints. Checkpoints cost nothing visible. Half of a
night at 50 machines is forty nearly empty rounds of 85 ms, and a quarter is the exchanges that merge cliques.

## Changes since
**Passing over blocks without direct triples** (0887626). A chain looks up only direct triples, but read all the inherited ones to
find them. The block's header already told. A path of 1,000 edges went from 2.18, 2.12 and 3.10 s to 1.05, 1.12 and 0.99 s on one
core, and a hierarchy of 14 million facts from 7.4, 7.2 and 9.2 s to 6.3, 6.8 and 6.3 s.

**Filtering in batches** (8dbbc98). The sender's filter was 9% of a profile, all in one cache miss, and 4% afterwards. Even so, on
generated data the changes together show no gain on one core: 11.6, 11.9 and 12.7 s against the baseline's 11.1, 10.9 and 11.1 s,
which is 7% *worse*, and level on 16 cores. Dependent equalities are 6% worse too.

**Memory** (0887626). With `--memory 4GiB`, 200 million triples peaked at 4.5 GiB, since each worker's parser and waves were not
counted. They now are: 2.8 GiB.

**Fewer progress reports** (c3a0efd). At 50 machines each sent about 2,500 packets an exchange, where 49 would do. We blamed timely's
reports of consumption, and now report an exchange's last envelopes together. With 12 nodes on one busy machine the packets fell only
from 184,000 to 179,000. Its effect on a real network is **not known**: no large cluster could be had again. It has passed the fault
tests. Time it against `baseline` at 50 machines, and take it out if it does not pay.

**Pacing the links** by 2 ms, so that messages share packets, is in c0f9407. It could not be timed on a network, and was removed.

**A radix sort** lost: see [segments.md](segments.md).

All in all, the nightly job on six local nodes is as fast as the baseline and no faster: see [BENCHMARKS.md](../BENCHMARKS.md).

## What to try next
1. One exchange a round instead of two, by letting by-object entries travel with the next round's candidates. At 50 machines that is
   up to 1.8 s of a night.
2. One envelope between two processes instead of sixteen.
3. Splitting hub subjects. Since done: see [skew.md](skew.md).
