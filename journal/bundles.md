# Syncing small segments together

## The problem
With six nodes on one disk, half of a night was spent waiting for checkpoints: 0.6 s of 1.2, against 0.05 with the data in memory.
A round leaves a segment in each of 96 partitions, each has two copies, and each copy had a sync of its own. Most are a few kilobytes, and
are merged away within six rounds. On separate machines the wait hardly shows, so we had taken checkpoints to be free.

## Options
Only the last was built.
- *Do not sync before publication.* Two copies in two page caches survive one crash. But a power loss of the whole cluster would then
  redo more than three rounds.
- *Checkpoint every other round.* The delta must stay a segment of its own, so there would be as many files.
- *Fewer partitions.* A lost machine's partitions would then spread less evenly.
- *One file for all of a node's segments of a round.* The catalog would have to count references into files, and repair parts of them.
- *One log that all writes append to.* The fewest syncs, but it needs group commit, or a disk with slow syncs would be slower than before.
- **A bundle for each call** (ba4ee93). The small files of one call are synced as one file, and then written under their own names without
  a sync. Two seconds later those that still exist are synced. Nothing outside the file store knows.

One quiet machine of 32 cores, 50 million triples, seed 59, three runs in turn against the commit before, four nights in each. Seconds:

| | full closure | nights |
|---|---|---|
| 6 nodes, before | 7.09, 6.56, 6.91 | 1.01 to 1.22 |
| 6 nodes, bundles | 6.14, 5.95, 6.13 | 0.69 to 0.84 |
| 3 nodes, before | 7.20, 6.76, 7.18 | 1.18 to 1.75 |
| 3 nodes, bundles | 5.96, 6.03, 6.01 | 0.70 to 0.82 |

Small segments are written twice, and there is one more thing to get right after a power loss. A batch's chunks never go this way.

## What went wrong
- The first version synced the restored files before a node would start. The fault test with a slow disk failed, and restoring now leaves
  the syncs for later (441d094).
- A review found that a file which could not be restored lost its bundle all the same, and that one unreadable bundle held up all the
  others (3726ec4).
- Bundles undo the damage that six tests and three kinds of fault do to segments on purpose, and one of those tests failed for it at
  e320a31. They now remove the bundles first, as someone who had written neither proposed and checked.

## Two faults together
Two pairs of faults could still lose one copy of a segment. Both were found by reading, and each now has a test that failed before.
- *A power loss, and a restore that fails for lack of room.* Settling took the missing file for one that had been merged away, and
  removed the bundle. The node now remembers which bundles it could not restore, tries again every two seconds, and settles none of them
  until then. Marking them by name was only considered: a full disk may refuse the rename too.
- *A damaged bundle, and a power loss just after it was settled.* The files that it no longer named were never synced. Now every file of
  the node is synced before such a bundle goes.

A bundle that is damaged *and* a power loss before it is settled is simply a damaged copy: for those two to four seconds the bundle is
this node's durable copy, and repair fetches another.

## Files only for segments that last
In a night's small rounds on 16 machines, checkpoints took twice as much processor time as the workers, and over half of that went to creating, renaming and removing
files. cef1088 kept a small segment in its bundle and in memory, and made a file of it only when it was opened, had lasted two seconds, or was about to be published.
Nights took 3.40 s on average against 3.52 with the files made at once, four of each in turn, and the median round was 28 ms in both. Two thirds of the cores are idle in such a round, so
what it saved was not what the round waits for. eeeff3b took it out again.

## Since
A bundle [is no longer a second copy](thin-rounds.md#one-file-in-place-of-32), but the checkpoint itself.
