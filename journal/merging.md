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

**Not done.** After a rebuild the whole closure is merged and copied once more, and a night that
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

## Waiting for collection
The two spells were indeed merges of most of the closure: all partitions fall due in the same night, and each was merged while the parts of the last
still lay on the disk. Now those parts count against the spare eighth. A larger merge waits until little of them is left, for at most 10 s, and
not at all if its stack has reached 32.

Three nodes took 3 million triples and 30 nights, each on a tmpfs whose used bytes were read every 20 ms. So this counts everything, open files without
a name too. The table has the worst node in its worst night: its fullest, over what it takes at rest after that night. For nights in a row, the latter
is interpolated between the first and the last. Each figure is one trial on a busy machine.

| workers a node | nights | before (000aed0) | after | nights over 1.3, before | after |
|---|---|---|---|---|---|
| 4 | each after the last has come to rest | 1.35 (135 of 100 MB) | **1.13** (104 of 92 MB) | 1 | 0 |
| 4 | in a row | 1.54 (155 of 102 MB) and 1.73 | **1.25** (116 of 93 MB) and **1.32** | 5 and 5 | 0 and 2 |
| 1 | in a row | 1.57 | **1.31** | 7 | 2 |

**Nights in a row still pass 1.3 at times.** They stand at about 1.2 with no large merge at all, we suppose because a night's own small files are still there
when the next begins. A partition is merged whole, so fewer workers mean a higher peak. The first run with four workers went from about 1.5 to 1.27, 1.31 and 1.38.

The price is paid only by nights in a row, which find taller stacks. In one pair of trials a node had 1,000 files instead of 750 in the last ten nights, and the reasoning
processes took 27.0 s of CPU instead of 24.6. Those two builds also differ by a few other commits.

## Past the closures that are kept for their changes
Sixty nights in a row left 1,008 segments for 16 partitions, and 99 with `keep-changes 0s`. A merge that would leave much behind was split where an older version ends, and the *newest*
such end was tried first. The left side then had the same trouble with the next end, and so on, so no two nights ever met. Trying the *oldest* end first sets the bulk aside at once.

A model of one partition, 120 nights of 1.25% each. "Disk" is all kept closures over the latest:

| | 7 nights kept: stack, mean and most | disk, mean and most | 64 kept: stack | disk |
|---|---|---|---|---|
| newest end first (before) | 5.5, 13 | 1.07, 1.16 | 32.5, 67 | 1.19, 1.38 |
| ignore the closures that only changes keep | 4.2, 9 | 1.15, 2.09 | 4.2, 9 | 2.07, 3.16 |
| heed only the oldest of those | 4.5, 7 | 1.09, 1.20 | 4.7, 9 | 1.80, 2.32 |
| the same, but only once the stack is over 10 | 5.2, 10 | 1.07, 1.19 | 5.7, 10 | 1.78, 2.43 |
| over 12, merge the 8 cheapest neighbours | 5.5, 12 | 1.07, 1.16 | 7.8, 12 | 1.64, 2.39 |
| **oldest end first** | 4.7, 7 | 1.08, 1.17 | 6.0, 10 | 1.61, 1.92 |

With a night a day it costs next to nothing. With 64 kept it is a real trade: each kept closure holds on to the segments that were merged past it. Kept changes go early when a disk is short, so a node
goes back to the newest end first once old versions take a quarter of what is free. Then its stacks grow as before.

`segments_do_not_pile_up` now counts the latest version's segments with the default settings, and replays all kept changes. Its data is too small for a merge to be split, so the model in
`run/merge/choice.rs` is the test that fails with the old order.

**Not done.** The closure before a rebuild still stays for a week, and the files of kept closures are not fewer. Both need large steps to be stored as patches, which [every night would pay for](kept-changes.md).
A cheaper patch would hold ids: the entries that two stacks do not share, which is about a night's segments. Across a rebuild it has to be text.

## Nights whose changes are kept
Ten nights of patches took the disks to 1.44 of a first load, while the graph grew by 6.5%. On 5 million triples, 219 MB became 328:

| of the 109 MB | |
|---|--:|
| the patches' chunks | 16 |
| the nights' segments, at 4 MB each | 41 |
| **parts of merges, which the versions that are kept for their changes still hold** | 50 |

Each merge could leave an eighth of its partition behind, and nothing bounded the sum. Now a merge leaves at most a 128th, so edits are merged at once, and nights only when their changes have expired. Each night becomes one segment. Over 14 segments the old rule applies.

| the model in `run/merge/choice.rs` | disk over the latest closure, mean and most: before | now | stack: before | now |
|---|--:|--:|--:|--:|
| 3 closures kept | 1.02, 1.12 | 1.00, 1.01 | 4.6, 8 | 5.6, 8 |
| 8, as with a night a day | 1.08, 1.25 | **1.02, 1.03** | 5.0, 7 | 8.5, 13 |
| 65 | 1.72, 1.96 | 1.41, 1.56 | 6.3, 10 | 10.4, 14 |

| disks after ten nights over a first load; three nodes, eight partitions, one run each | before | now |
|---|--:|--:|
| patches, 4 million triples (175 MB) | 1.36 | **1.25** |
| dumps with blank nodes, 2 million (93 MB) | 1.53 | **1.33** |

**The price is a taller stack, and it was measured badly.** A night took 5.0 CPU seconds against 5.2, and 6.7 against 6.9. With 11 segments for about 6, a fingerprint took 4.5 s against 4.6, and 400 look-ups 4.6 to 5.6 s against 5.1 to 5.5.
But that is a test build on a crowded machine, whose overhead would hide a tenth. A release build under a load of queries should be compared.

**Merging the oldest segment early** was tried too, whenever the others were a quarter of it. Each such merge of the whole closure freed 6%, and doubled a part of it for a moment. It was left out.
The rest cannot be merged away: the dictionary keeps the terms of the rows that went, and the quads keep both their changes. After 30 nights of dumps with blank nodes and such merges, the segments were 114 MB, and those of a fresh load 85.
That is 1% a night, until a rebuild or a purge. The quads of releases that are final could be dropped in a merge of the oldest segment, if the catalog told it which those are. The terms need a dictionary with holes.
