# Which machines share a partition

**The problem.** A segment has two copies. 0.1 spread each node's backups over all other machines, so that all would share in its repair. On
200 machines of 4 workers, that made 3,054 of the 19,900 pairs fatal, 1 in 6.5: losing such a pair takes both copies of a partition, and
queries stop until a rebuild has ended. A rebuild chose its pairs anew, so while two layouts were kept there were 5,620. We met such a pair
by accident in a [load test](query-load.md). The target is 1 in 20, and the aim 1 in 50.

The remedy is known from Cidon et al., *Copysets* (2013): bound the *scatter width*, the number of machines that one shares data with.

## Who is whose partner
The first three were only reasoned about.

| | |
|---|---|
| fixed groups | A group that loses a machine carries all of its work for good, and a single new machine has no group. |
| a limit on the pairs in use, filled greedily | Once all machines are at the limit, a new one finds no partner. Breaking pairs up for it needs rules of its own, and the result depends on history. |
| one ring, with the nearest few on each side | Work can only spread along the ring, a few machines at a step. |
| **several rings in different orders, with the two neighbours in each** | Chosen (`catalog/policy/partners`). The partners follow from the machines' names alone, so the bound holds after any failures and joins, and a rebuild uses the same pairs. Any machine is a few steps from any other. |

Up to nine machines are all partners of each other, as before.

## The width
From `few_pairs_of_200_machines_share_a_partition_whatever_has_happened` in `catalog/tests/placement.rs`, with `SCATTER_WIDTH` set to each value, and
with the placement of a0a3580 for the last row. There are 200 machines of 4 workers, each with 16 partitions and 16 backups. Thirty times, one
is lost, the run resumes, and it comes back or is replaced. Then comes a rebuild. Figures are the median and the worst.

| width | fatal pairs, at worst | partitions of the busiest node after a loss | of its busiest worker | partitions that the busiest machine sends in the repair | copies made for a join |
|---|---|---|---|---|---|
| 2 | 200, 1 in 100 | 17, 20 | 5 | 16, 19 | 56, 62 |
| 4 | 400, 1 in 50 | 17, 17 | 5 | 9, 10 | 58, 68 |
| 6 | 595, 1 in 33 | 17, 17 | 5 | 6, 8 | 56, 63 |
| **8** | **789, 1 in 25** | 17, 17 | 5 | **5, 6** | 55, 67 |
| 10 | 985, 1 in 20 | 17, 17 | 5 | 4, 9 | 56, 68 |
| 16 | 1,546, 1 in 13 | 17, 17 | 5 | 3, 4 | 52, 60 |
| no bound | 5,620, 1 in 3.5 | 17, 18 | 5 | 2, 2 | 40, 42 |

**Balance costs nothing.** I expected it to decide the matter, since a few partners must take over 16 partitions. But a partner can hand one of its
own to that partition's backup, and so on until a node has room, and none of this copies anything (`catalog/policy/primaries`).

**Repair is the price.** A lost machine's 32 copies can only be read from its partners, and a version is not published until they are made.
The time is worked out from the counts, and has not been measured. With 12 billion triples a partition is about 100 MB, or 0.8 s at 1 Gbit/s. So
repair takes about 1.6 s with no bound, 4 s at width 8, and 7 s at width 4; a tenth of that at 10 Gbit/s.

A night in which one machine is lost must end in 14 s, and that happens far more often than losing two at once. So the width is 8, which
meets the target and **misses the aim**. Width 4 reaches the aim to within two pairs. Width 10 can give 1,000 pairs, which is just too many.

## What I got wrong
At first a backup went to the partner that held the fewest backups of that primary. But a repair reads all that two machines share, whichever
of them is the primary, so that is now what is counted. Likewise a node's share is now of all its copies: with a share of backups alone, two homes
that trade roles would have set off a copy.

## Limits
- Between a join and the next moment without a run, partitions stay on the pairs that the new machine has come between: four more for each.
- A machine with many times the workers of its partners fills their disks beyond their shares.
- Chunks are still spread over all machines. They have three copies, so no pair is fatal to them.
