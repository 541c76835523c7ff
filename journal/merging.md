# Merging between runs

**The problem.** A night adds several segments to each partition, and every look-up visits them all. Night 100 should cost what
night 2 does, and merging must not delay a run.

**Where.** Each node merges the partitions that it works on, one at a time at low priority, and copies the result to their backups.
It begins none during a run, unless runs follow so closely that a stack has reached 32. A merge that a run overtakes is not thrown
away: it is recorded after publication, which works because a run never merges the segments that it started with. Having each backup
merge for itself would save the copy; that was only reasoned about, and dropped because two copies of a file must be the same bytes.

**What.** The store's rule merges a segment once the newer ones together are as large. That leaves alone a night's segments, which
shrink from round to round. Two additions were tried on a model of 1,000 nights of 1.25% each (the test in `run/merge.rs`):

| | bytes rewritten for each byte added | stack |
|---|---|---|
| count every segment as at least 1/64 of its partition (8d6f833) | 32 | at most 7 |
| **also merge the newest segments while they add up to at most 1/64** (fd3a6d3) | 8 | at most 7 |

The first was my wrong guess: a night's tiny segments then weigh an eighth of the partition, and drag large ones into the merge.

**Measured** with the second, on 2 nodes of 2 workers, 5 million triples and nights 0.7 s apart. The closure grew from 114 to
270 MiB after 100 nights. Wall time on the busy 32-core machine ranged from 0.5 to 4 s with other people's load, and says nothing. Medians:

| nights | CPU of the reasoning processes | written by the run | files on a node |
|---|---|---|---|
| 2 to 11 | 0.6 s | 2.8 MiB | 522 |
| 46 to 55 | 0.6 s | 2.8 MiB | 702 |
| 91 to 96 | 0.6 s | 2.8 MiB | 508 |

**Not done.** A merge holds its result in memory. After a rebuild the whole closure is merged and copied once more, and a night that
starts at once reads the unmerged stacks.

## A test that counted the wrong files
`segments_do_not_pile_up` bounded all the files on the disk at 168 after ten nights in a row, and failed on 2 cores. Only the latest
version is merged, so what the two older ones hold depends on timing: eight trials settled at 97 to 174 files, and at 14 to 22 once
two runs without news had displaced them. The test now does that, with the same bound of seven for each partition. Someone else
checked the change, and saw the test fail with merging switched off.

## The disk at its fullest, and fewer commands (bf3d29b)
On 16 machines a node's disk grew by 43% in twelve nights that added 15%. Reading the code gave two causes. A merge replaces its parts only in
the versions that have them all, so when a night came before a rebuild had been merged, the version before it kept a second copy of nearly everything.
And replaced files stayed for ten seconds, in which a node merges gigabytes.

Now a merge that would leave over an eighth of a partition behind is split where the older version ends, and files stay for two seconds. In a model of 30
nights with three kept versions (the test in `run/merge/choice.rs`), all versions together took at most 1.09 times the latest, against 1.99 before.
The price is a stack of up to 7 segments instead of 5, for a night or two. A sixteenth gave 1.04, and stacks that were half a segment taller on average.

Three nodes of one worker then took 30 nights in a row on 6 million triples, once, on a busy machine. All their files at the fullest of each night, over the latest version and the batches:

| | the worst night | nights over 1.3 | median night, s | the slowest, s |
|---|---|---|---|---|
| 0.1 | 1.87 | 19 | 1.47 | 2.28 |
| now | **1.63** | 8 | 1.06 | 1.73 |

**That misses 1.3.** Outside two spells of four nights it is 1.07 to 1.26. We take those spells for merges of most of the closure, which at this size is rewritten within the
two seconds that replaced files stay. A large closure is not, but none has been measured. To wait for collection between merges would bound it at any size, and
would leave the night after a rebuild with unmerged stacks for half a minute longer.

A node also records all its small merges with one command. At 200 machines a night's 3,200 merges took 32 s at the permitted hundred a second, and every
node applied 6,400 commands meanwhile. It is now 400. We suspect those commands in the p99 of 341 ms that queries had just after the nights on 120 machines,
and the comparison of 65,000 cliques by their text, which the leader made after every run and now spares where ids are the same. Neither has been confirmed.
