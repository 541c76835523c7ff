# The outside checks of release 0.2

Two checkers who had the documents and the binary, but not the code or our fault suite, each listed the promises and wrote a harness of their own. Clients recorded
additions, replacements, deletions, purges, queries and backups while nodes failed. The second compared versions with clingo's closure.

## On 14 virtual machines

| | b31bcbc, the first check | 24d83e8, the second | 6fd5ae3, the release |
|---|--:|--:|--:|
| faults | over 1,109 | 1,117 | 1,188 |
| of which power losses; machines destroyed and replaced; partitions | not counted | 60; 8; 53 | 26; 3; 36 |
| requests | about 100,000 | 178,955 | 99,312 |
| acknowledged batches | 1,268 | 2,991 | 1,621 |
| versions; purges | 58; 12 | 309; 44 | 175; 24 |
| the longest wait for a version, in seconds | 81 | 163 | 55 |
| wrong answers, lost batches or unerased data | 0 | 0 | 0 |

In the last run, nine faults in ten overlapped another. The checker caught all seven changes that were made to its record on purpose.

**Four attempts redid more than three rounds, and we do not know why**: two in each of the last two runs. The first two were in rebuilds, and began again at round 0.
That is expected if all holders of a checkpoint are down, but nobody confirmed it. Attempts in runs with a withdrawal or new rules were not held to that limit.
In 24 aimed tests, no more than three were redone.

## What aimed tests found
The random faults found nothing. Every find came from a fault that someone had thought up.

| found | mended in |
|---|---|
| A node on the disk of another cluster of one served that cluster's data. | dea40af, 7c2e7b3 and 6ffe7cd, with the next two rows. See [wrong disks](wrong-disks.md). |
| A node whose place was taken by a copy of its disk waited for good. | |
| Working folders were deleted under a running node, and a node panicked as it ended. The panic has no test. | |
| A disk from before the cluster grew from one node split it for good. | eed9443 to 6fd5ae3, in [four steps](wrong-disks.md#its-own-disk-from-before-the-cluster-grew) |
| Read errors that passed after seconds set every copy of a chunk aside for good. | c2e1435, 13818e8 |

For the last we could have stopped counting an I/O error as damage. But a bad sector would then never be replaced. So such a file is still set aside, and is read again while no other copy is at hand.

## What is left
- **A disk from when the cluster had one voter** gives old answers and accepts batches, if no other node reaches it within 5 s of its start. The README says so.
- A node needs an operator if a file in its directory is replaced by a folder or the reverse, or if it has another node's `identity`. With `files` replaced while it runs, it stays ready.
- If a backup's manifest is spoilt as it is written, the backup fails, but that manifest is still the latest. A plain `restore` then fails too.
- A copy that is damaged between its write and the acknowledgement leaves two good copies at that moment, and not three.

The release's run had closures of up to 75,000 triples and one worker on each node. It did not try two disks lost at once, the grid, `owl-el`, `owl-rl`, S3 or HTTPS.
