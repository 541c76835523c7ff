# How many partitions

## The problem
A closure had four partitions for each worker, whatever its size. A partition holds 134 million terms, and data has 0.35 to 0.7
terms for a triple. So a core was full at 0.8 to 1.5 billion triples, and the only way on was to add workers. Long before that, a
partition is too large to be handled at once. At 250 million triples a core it has 62 million, and a worker with 3 GiB sorts 12 to
24 million in a pass. Each pass adds a segment, and a background merge rewrites up to a quarter of the worker's closure at a time.

## What was built
`catalog/partition_count.rs` chooses the number whenever a closure is built from the batches. `init --partitions` overrides it.

| workers | triples | before | now |
|--:|--:|--:|--:|
| 8 | 500 million | 32 | 32 |
| 1 | 1 billion | 4 | 63 |
| 12 | 3 billion | 48 | 192 |
| 48 | 12 or 48 billion | 192 | 480 |
| 200 | 12 billion | 800 | 1,600 |

A partition should have 16 million triples, which is about what that worker sorts at once. That figure is computed and not tuned:
no run of this size was made. More partitions make shorter messages, more files, and one more bit in each value for each doubling.
[speed.md](speed.md) has 256 partitions 7% slower on small data, so small closures keep four for each worker.

The count stops at 512 for as long as a partition then has at most 110 million triples. Beyond 512, the upper layer and
`tessera:asserted` can use as predicates only the first 16 million terms of a partition. So 600 partitions hold *fewer* terms under
those rules than 512 do. When 512 are too few, the count jumps to 8 million triples for each.

## What is left
- **68 billion terms** is the cap under those rules either way: 512 × 134 million, or 4,096 × 16 million. At a billion triples a core,
  it is met on 100 to 200 cores. To lift it, the predicates of those relations need numbers of their own, from a table.
  We looked for a cheaper way, and found none. An IRI has 39 bits, and each of the two relations has 37 for it, in an order that readers rely on.
  Beyond 1,024 partitions the ids of packed helper relations are free, but they are enough for only one of the two, and the spans of
  relations would then depend on the layout. The run fails only if a *predicate* of those relations is first numbered after
  16 million other terms of its partition, and that partition is not among the first 512. The 48 cores of the design stay under the cap.
- **A closure that grows by nights keeps its first count.** If it meets a cap, its run fails and says to rebuild, which now helps without
  more workers. We did not make that rebuild automatic, since it would take the place of a night without warning. [It now is](bugs/partitions-filled-by-nights.md).
