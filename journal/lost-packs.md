# A pack is lost, and its batches are not

**The problem.** A seal puts 4,096 small batches into one file. Repair knew only whole files, so three bits in three different batches lost them all.
So did three disks from before the seal, which had every batch in its old file, and deleted those as garbage.

| option | |
|---|---|
| Keep the old files on record for a while | No time is long enough for a disk that comes back. |
| Put the pack together again, bit for bit | It needs no new command. But one chunk that nobody has, or that no record names any more, would lose all the others. |
| Refill each batch, as the archive does | 4,096 commands and 12,000 syncs for one pack. |
| **Move what is found into a new pack, in one command** | Built. The others were only reasoned about. |

A chunk keeps its size and checksum when it is packed, so it can be known anywhere. When a pack has no copy, its volume is reopened as before, and the leader asks each node for the chunks.
A node tries their places in its damaged copy, and all chunks in the files that are not on record.

The collector needs evidence too. A file that is off the record stays while any later pack is short of copies. An old disk reports what it lacks before it collects, so that holds from its first look.

**A wrong guess.** I first searched only files that were off the record, and 2 batches of 5,300 stayed lost. Batches that arrive together share a file, and the volume had ended in the middle of one, which was therefore still on record.
