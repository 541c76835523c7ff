# Nights of dumps on eight machines

## The questions for a cluster
1. With 250 million triples for each core and 4 GiB, in which steps do staging and comparing spend their time? One machine holds all scratch files in its page cache, and has no slow partner.
2. Do many nights in a row, with purges among them, end with a fresh load's fingerprint, on disks that have not grown?
3. Do 200 small queries a second get their answers meanwhile?

Eight machines are the fewest on which partitions and chunks lie as they do on 48.

## Method
`benchmarks/trial.py --dump blank --seed 31` on virtual machines of one core, 4 GiB and 24 GB of free disk, with `fast` builds. Each figure is from one run. Traffic goes through a tunnel that uses the machine's own core.

## Two billion did not fit the disks
At 3136661e the first release was saved after 233 s, and its version was visible after 609. All 19 answers were right.
The stores then took 13.5 GB of each disk, and the next night's files 2.6. Staging took nearly all the rest, and comparing failed for lack of room, again and again. The sender said so each time, and nothing was lost.
So a night needed over 30 bytes of scratch for each row, beside the 54 that stay.

## At 1.2 billion, before the work on staging and comparing
This was 15fca9e7. Nights 1 and 2 took 346 and 355 s, of which the run was 23 and 35.

| night 1 | median s | last s | |
|---|--:|--:|---|
| staging | | 155 | |
| reading the head for its sums | 21 | 24 | 92% of it was on the reading machine |
| reading its parts again | 51 | 88 | 63% came from other machines |
| picking the suspects' rows | 30 | 49 | the same again |
| pairing, twice, and writing | 4 | 7 | |

The kernel had 44% of the first machine's CPU. It read 14 GB from its disk and wrote 11.6.

**The trial itself made the tail.** The last machine was always the first, which also asked all 200 small queries a second. Each machine now asks its share.
None of those queries failed or was wrong. Their 99th percentile in each minute was 30 to 180 ms, and 1.5 s in one of twelve minutes.

## Two billion, after that work
This was 61d01e05 with the changes to queries, so after [staging](staging.md) and [comparing](comparing-at-scale.md) had been redone. The first version took 616 s. **Three nights took 412, 375 and 399 s,** where 600 are allowed and 300 were hoped for. All answers were right.

| nights 1 and 2 | median machine, s | last, s |
|---|--:|--:|
| staging | 127; 137 | 203; 191, by subtraction |
| reading the head | 84; 79 | 98; 90 |
| picking | 38; 33 | 50; 38 |
| pairing, twice, and writing | 6; 5 | 10; 7 |
| the run | | 52; 49 |

Staging took the machines 91 to 200 s for equal files, and nobody relieves the last. That is the largest part now, and reading the head the next. A night is about 1.6 µs for each row and core, and the limit 0.5.
The disks grew by 2.5% a night, and had under 4 GB free while a release was staged. So few more nights would have fitted without a purge, and a purge, which needs room for a second closure, was not tried.
None of 336,000 small queries failed or was wrong until night 3. In 16 of the machines' 224 minutes the 99th percentile was over a second, and at most 4.3 s. That was not traced.

## Thirty nights, at 80 million
At two billion, generating and running thirty nights would take over five hours. So they ran on a 25th of that, with the release build of 49f7dc1c and a purge after every seventh.

| | named | blank |
|---|--:|--:|
| a night, s: the least; the median; the most | 13; 15; 19 | 16; 20; 29 |
| a purge, s | 34 to 40 | 39 to 51 |
| MiB on all disks after the purges | 3,874; 4,108; 4,350; 4,600 | 4,073; 4,330; 4,602; 4,872 |
| the same after night 30; after a fresh load of it | 4,789; 4,977 | 5,120; 4,918 |
| small queries; the worst 99th percentile of a machine's minute, ms | 204,000; 263 | 240,000; 866 |

**Night 30 had a fresh load's fingerprint in both shapes.** The answers of every fifth night were right, and no small query failed. The disks follow the graph, which grows by a fifth in that time. The fresh loads were measured before all their merges may have ended.

Before [the holders rewrote their own files](cleaning-a-closure.md), the leader rewrote all chunks. A purge of 160 million named triples then took 551 s, and one with blank nodes had not ended after ten minutes.
