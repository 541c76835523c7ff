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
