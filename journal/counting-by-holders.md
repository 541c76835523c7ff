# Questions about all files, without going through them

## The problem
A catalog has 55,000 files on 48 machines, and would have a million on 1,000. Several things went through them all (*read*):

| who | how often | for |
|---|---|---|
| every node's collector | each second, and less often past 30,000 files | the bytes that it holds, and packs out of reach |
| every node's watch on its room | half as often | the bytes that all hold |
| whoever answers a status | three times for each | bytes by node, files short of copies, lost chunks |
| the idle leader | twice a second, and twice each time | whether the closure is lost, and where its partitions belong |
| every member | for each checkpoint, all of its attempt's files | those that it may delete |

The idle leader also placed all partitions anew twice a second, which it does while it stages and leads a release.

## Options
| | |
|---|---|
| Look less often. | Done before. It makes the cost constant only by making repairs late. |
| Keep sums in the catalog, wherever a file is changed. | A dozen places, a new format, and a sum that is wrong stays wrong. |
| Bring the sums up to date after each command. | One place, but every node would pay for it in every thin round, when nobody asks. |
| **Count when asked, from the difference to what was counted last.** | Built (`catalog/files/census`). The map is persistent, so a difference costs what has changed. |

What is counted is the files and bytes of each content on each set of holders. There are about as many of those as partitions and copysets. All the questions above but the last are answered from them.
A member finds the files to delete in the same kind of difference. The leader places anew only if the nodes, the layouts or its suspicions have changed, or after 10 s.

| ms for what a status asks of the files, among 200 nodes | 55,000 files | a million |
|---|--:|--:|
| going through them, for the bytes and for the copies | 21 | 538 |
| now, after 200 files have come | 0.28 | 0.28 |
| now, the first time that a process asks | 14 | 149 |

Those are from a throw-away test with chunks on 600 copysets, in a debug build on a busy machine.

**What still grows:** the count of files that are short of copies goes through all files while some are only on nodes that are gone. A node's look at its room, and the progress of a run, look up each segment of the closure. To apply a checkpoint copies the closure's lists, at 16 bytes a segment. A restart still sends every node all records.
