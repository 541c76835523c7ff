# Kept sums: a comparison that does not read the head

**The problem.** On 48 machines of one core, a comparison of 12 billion rows took 209 s of a night of 590. The median machine read the head for 100 s, picked for 32 and paired for 7. One machine at a third of the others' speed was last in each step.
Reading was hashing and shaping, with about 30 s for 1.1 GB of entries. Picking was unpacking every chunk of both sides for one row in a hundred. The limit is to read those chunks, about 4 GB, and to handle 2% of the rows: some 15 s.

## What is kept, and where
Reading some whole parts of a head yields their `Sums`: an entry for each subject of each chunk, a shape for each structure, and a root for each blank node. The node that has made them keeps them, and gets that task again the next night.
A first release in parts leaves the sums that staging has made, since its chunks are stored just as they were staged.

| option | outcome |
|---|---|
| Named files beside the chunks | They would outlive a restart. But a purge would have to find them, on a node that was away too, and wait for that. Backups, salvage, scrubbing and the count of room would each have met a new kind of file. Not built. |
| **Scratch files without names** | Built. A node that restarts has none, and one that learns of a purge drops all. The estimates of room already count them as free. **A restart, a purge or a fold costs one slow night.** |
| The head's entries, kept at the nodes that pair them | It halves the traffic. But one lost node would spoil all, unless both kinds were kept, and a first night would gain nothing. Not built. |
| Read the head while files are still staged | It only moves work on a machine that is busy, and the slowest is busy to the end. Not built. |

- **They count only for the same chunks,** going by their checksums, and are checked before each use. Damage drops them. So does a comparison that fails its own check, or the next would fail in the same way.
- **Each chunk of the head is still read once,** if only for its checksum. Otherwise an unchanged release would be acknowledged on a head that had rotted.
- **They make way** when a disk has less room than twice their size, and during a release before anything else does.
- **A comparison that has lost a node** begins again, but the others still have their sums, also those that the failed try has made.

**Deletions join a part each night,** so the sums of a part would be out of date after one. To find the deleted structures by their labels would need 12 bytes for each blank node. But a difference deletes whole structures, so its chunks can be shaped by themselves.
A shape does not say which of two twins has gone, so each has a *name* of 32 bits: the sum of its labels' hashes. Unless each deleted structure matches exactly one, the part is read anew. That covers a publisher's patch, and a corrected structure that comes back.
Remembered labels are looked for apart, and only when they have changed.

| bytes a row | blank nodes | none |
|---|--:|--:|
| kept | 2.3 | 4.2 |
| a staged file: before; now | 15.0; 13.5 | 18.9; 16.0 |

An entry is stored in 14 bytes for 24, a shape in 19 for 24, and a root in one for four.

## The lasting key
A release takes the key on the record of the one before. The hashes are a keyed function that no sender sees, so the chance of a miss is the same for each night: under one in 10^10, if all of 12 billion rows change.
But a miss would now stay until its subject changes again. So a key has the day on which it was drawn in two of its bytes, and lasts 30 days. That needs no new record, and holds through folds and restores. `--again` draws a new one at once.

A release's record has its key and the sum of its rows' hashes, and outlives a purge. An independent test pointed out that the difference of two nights' sums would then confirm a guess at the few rows of an erased person that had changed.
So each release scrambles the hashes by its id before it adds them. Three more bytes of the key say so, since the sums that 0.6 has recorded must still be recognised. That leaves 88 secret bits.

Whoever has a backup has that key, and could make a change that goes unnoticed for the rest of the month. They would also have to be the publisher, who could as well leave the change out.

| not built | why |
|---|---|
| A new key after so many releases | A fold shortens the chain that would be counted, and an unchanged release leaves no record. |
| A new key each night, and reading the head by day | It spares no CPU, and nights in a row gain nothing. |

## A structure counts in its subject's sum
Three quarters of all entries were structures. Now one that hangs from a subject of its chunk is added to that subject's sum, and only the structures of the subjects that differ are sent, in a further round.
Structures are counted, so any choice of such *anchors* is right. Rows are not, which is why the nested nodes of a dump without blank nodes cannot be bundled alike: a repeat of a row could hide in a bundle that has cancelled, and the row would be deleted.

## Brief sums, and one check of the rest
Without blank nodes a machine has 83 million entries on each side. The first round now sends 42 bits of each sum for 72, and sorts 16 bytes for 24. Alone that would miss a change once in 10,000 nights.
So the nodes also add up all full sums, less those that are looked at further, and that must be 0. If it is not, the comparison is repeated. The bits are the highest of the sum's product with a salt, so the next try errs elsewhere, and a miss is as unlikely as before.
The lowest bits would have added up exactly, but would have failed in the same way for as long as the key lasts.

## Picking
- **Positions.** A block of 64 rows can name only the terms that are new in or just before it, its far ones, and what its codes stood for. If none is wanted, the decoder's state after it follows from counts of bits (`rdf/chunk/naming`). No format changes.
- **Staged terms.** Front coding was thought to rule out reading one term. But a term that shares with its model all that a later one needs can be left out, and a pass back over the heads finds the few that cannot.
- **A wrong guess.** The first version was no quicker than decoding all. The compiler had not vectorised the greatest distance of a block, which took three quarters of the time. Four comparisons of vectors now bound it.

## The slowest node
- What is wanted of a chunk is an *order* of about 20 KB. A node that has ended its picking says so, and the others hand it orders for the chunks that it holds too. An answer that is late is not waited for.
- A node pairs a share of the hashes that falls with the square of the speed at which it has staged. Under 0.6 of the median's it reads no part anew, so it does not come to keep any either.

## Figures
Four nodes of one worker compared 20 million rows in four files, on a machine with a load of 100 to 200. The builds are `fast`, and ran in turn three times, for two nights each. All found the same numbers of rows. Brief sums are in none of them.

| | 21f3c8a3 | kept sums | also picking and anchors |
|---|--:|--:|--:|
| CPU s of a comparison with blank nodes: the least; the most | 4.4; 6.2 | 2.1; 2.9 | 1.5; 2.3 |
| the same without | 4.5; 5.2 | 3.2; 3.5 | 2.7; 3.4 |
| MB of entries that a node sends, with blank nodes | 12.4 | 12.4 | 3.9 |
| MB that all write in a comparison, with blank nodes | 214 to 240 | 19 to 23 | 12 to 18 |
| s for all steps, with one node held to 0.3 of the others' CPU (one run) | 10.9 | 4.2 | 2.8 |

The row of entries is the gain of anchors alone, and the fall without blank nodes in the last column that of picking alone. Helping is in both later columns, and the uneven shares in the last; neither was timed by itself.
Staging writes one byte a row more for the anchors, which it drops at the end of the file. A first load writes its sums once more. Neither shows in the CPU, which varies by a third here.

On 48 machines, c75df4cb compared 3.1 billion rows with blank nodes, which is a quarter of the size, and has all scratch in the page cache. Every night had the sums of the first load.

| s: the median machine; the last | 21f3c8a3, full size | a quarter, night 1 | night 3 |
|---|--:|--:|--:|
| reading | 100; 139 | 3.3; 3.7 | 4.0; 4.2 |
| narrowing | | 0.9; 1.2 | 1.0; 1.4 |
| picking | 32; 50 | 4.9; 6.6 | 5.1; 6.9 |
| opening, pairing and writing | 8; 20 | 1.2; 1.8 | 1.1; 1.7 |
| in all, for the last | 209 | 13.3 | 14.2 |

Four times that is 53 to 57 s, but those machines had none as slow as the first trial's, and did not read their disks.

## What is left
- **Without blank nodes the entries are the bottleneck:** a machine sends and gets about 2 GB. By the trial's cost of a byte that alone is 50 s, so such a comparison should take the median machine about 80 s. It was not tried at that size.
  Keeping the head's entries where they are paired would spare half, from the second night on.
- Nothing makes the sums anew by day, after a restart, a purge, a fold or the end of a key. Nor does a first release of one file leave any.
- A part that is read anew is still one thread's work, and a node picks from its own staged files however slow it is.
- zstd must unpack each whole chunk of the head.
