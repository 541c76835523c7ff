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
from 184,000 to 179,000. It was never timed on a network, and [there are no such reports any more](exchange.md).

**Pacing the links** by 2 ms, so that messages share packets, is in c0f9407. It could not be timed on a network, and was removed.

**A radix sort** lost: see [segments.md](segments.md).

All in all, at 4c3a091 the nightly job on six local nodes was as fast as the baseline and no faster.

## What then paid
With machines to measure on, a rebuild of 3 billion triples became about 1.6 times as fast as the baseline's, and a night nearly twice.
[figures-of-0.2.md](figures-of-0.2.md) has the runs, and the graphs that became slower.

| | where it shows |
|---|---|
| [a courier, and one trip for an exchange](exchange.md) | nights on many machines |
| [sets of objects as one record](duplicates.md) | a rebuild's late rounds, and 30% fewer bytes in all |
| [leaps along transitive chains](transitivity.md) | long paths and deep hierarchies |
| [more hubs, and hub subjects](skew.md) | balance, and memory under skew |
| [bundles](bundles.md) | nights on slow or shared disks |
| unpacking a block that is searched often, and packing whole slices | 9% of the engine's processor time: 28.3, 27.4 and 26.7 s against 31.4, 31.0 and 29.1, side by side on a busy machine |

Three small things did not, each run side by side with its parent on 20 million triples, and none was committed. Squeezing a
predicate's entries into `u64` before sorting them: 29.7, 27.5 and 27.1 s against 28.3, 27.4 and 26.7. Compiling for x86-64-v3, or as one
unit: within 4%. The profile is flat, with sorting first at 16%.

## Fresh memory
On LUBM(100), a fifth of one core's time was the kernel clearing pages: about 2 ms for each MiB that a virtual machine has not touched
lately. The peak was 800 MiB where only 480 were allocated. The machine was busy and has no cycle counters, so variants were run at
once *on the same core*, where they share its noise, and their processor times compared. One run each.

| on LUBM(100), one core | time | peak |
|---|---|---|
| searching blocks in strides, unpacking a record from one word, parcels of the exact size | −2% | 840 to 737 MiB |
| narrower waiting chunks, reserving before sorting, remembering a table's last rows | −1% | *up*, to 790 |
| the allocator without its large pages (`.cargo/config.toml`) | −6% | 803 to 635; on 16 workers 1,430 to 1,010 |
| freed memory kept for 10 s, only in `reason` without a budget | −7% | 634 to 653 |
| all of these (388f4f1) | −13%; generated data −10%, dependent equalities −22% | 862 to 666 |

What lost, of which only the last was committed:
- *Three more sorts*, on entries saved from real runs: radix on a prefix with an index, squeezing into `u64`, and both. They took 29 to 33 ns
  an entry on LUBM, against 28 to 32 for the standard sort.
- *Waves of 4 or 1 MiB* and *256 partitions*: 1 to 2% slower, and the partitions 7% on generated data.
- *The allocator's version 2*, 17% slower. *The system's allocator* was 5% faster than the untuned one, and no faster than the tuned on 16 workers.
- *x86-64-v3* and *one unit with full link-time optimisation* gained under 2% each.
- *A hash table* from predicates to plans (4dca8b3) missed the cache as often as the tree before it. A sorted list (e431eae) gained 3%.

The gain depends on the machine. On the quiet one of [figures-of-0.2.md](figures-of-0.2.md)'s other graphs, a copy of LUBM(1) 133 times over took
5.58, 5.61 and 6.56 s against the baseline's 6.09, 6.53 and 6.08, and the same as it on 16 cores. On the first machine, 16 cores took 0.97,
0.83 and 0.94 s in turn with 1.24, 1.19 and 1.33 before these changes; but in turn with Soufflé they took 1.2 s, which is no gain.

## What to try next
1. Fewer exchanges in a night: its 44 rounds take 23 to 33 ms each on 12 machines, but 51 to 87 on 50.
2. Giving a slow machine fewer partitions. In a profile of the baseline, two machines were idle for 27 and 43% of the time.
3. Finding why 5,000 predicates still take about a tenth longer than in the baseline on a quiet machine.
