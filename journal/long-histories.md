# A million updates

**The problem.** Every update is a batch, with a record in the catalog and a file on three disks, for good. An outside check found that a
backup of some 200,000 could not be restored: its history was one request, of at most 64 MiB. Raising that limit would only have moved the
wall. `benchmarks/many_updates.py` at 29ef0f3 showed a catalog of 55 MiB after 210,000 updates. A million would not have fitted into a call
between nodes (256 MiB), so that **no node could have joined, and a stopped cluster could not have started again**. The rest of this table
was found by reading the code, and not by running into it.

| what grew badly | now |
|---|---|
| Each kept version, and the run, listed the ids of all its batches. | Ranges of sequence numbers (`catalog/sequences`). |
| Every run went through all batches several times, inside the state machine. | The catalog keeps the set of pending batches. Only rebuilds, purges and withdrawals look at all. |
| The whole catalog was written every 1,000 entries, which is quadratic. | Once the log has also grown by a quarter of the catalog's size. |
| A follower 256 entries behind was sent the whole catalog, and was further behind when that had arrived. | Entries are kept up to an eighth of its size. |
| In a recovery every voter sent its catalog, within fixed time limits, and the next founder began after 2 s. | Only the best log is sent, if at all. Limits and turns grow by a second for each 2 MB. |
| A call had at most 256 MiB. | 4 GiB, set aside as it arrives. |
| The disk was listed three times a second, and the catalog's files were read every 10 s. | Both pauses grow with the number of batches. |
| A restore's history was one request and one command. | The request is streamed, and enters the log in parts. |

A restore's parts wait in a job, and one last command applies them. Applying each at once would spare that long command, but a cluster that
has lost history must take all of a backup or nothing, and history files would get half-filled records of versions. A job also goes away by
itself when its request does.

## What it shows
`python3 benchmarks/many_updates.py --binary ... --folder ... --nodes 1 --joining 2 --restore-nodes 1`, on a busy machine, so without times.
One node took 950,000 updates from 50 clients, with a run after every 50,000. Two nodes joined and fetched every chunk, and the three took the
last 50,000. Then all were killed and started again. The closure, of 1,625,005 triples, equalled the reference reasoner's before and after that.

| after 1,000,000 updates | |
|---|---|
| the catalog, encoded | 165 MiB (173 bytes an update; 275 at 29ef0f3) |
| each of a node's two history files | 196 MiB |
| a backup | 248 MiB of chunks, and a manifest of 589 MiB |
| peak memory of a node | 2.1 to 3.1 GiB |

That run did not get to the end of its restore. Another did, at 94c1c16, with `--nodes 1 --joining 0 --restore-nodes 1 --memory 8GiB` on a virtual machine of
3 cores. The updates took 18 minutes, the restart one, and the backup 9. Deleting the old node's files, restoring and checking took 26 together. The restored
cluster had all 1,000,001 batches and the reference's closure, and its node's memory peaked at 3.2 GiB.

## What still grows
- **Memory:** every node holds the whole catalog, and a voter twice. That is [counted against `--memory`](bugs/catalog-memory.md), and a full catalog takes no more batches.
- **A file for each update**, of about 260 bytes, in a block of usually 4 KiB: 4 GiB for each copy of a million, and as much in a backup. (The
  run above kept small files in their inodes.) Packing old chunks together would mend this, and make joins, backups and restores much quicker.
  It was not built, since purges, repair and salvage all take a chunk to be a file.
- Each backup writes a whole manifest. `/status`, `/batches`, `/graphs` and proofs go through all records.
- After a million updates a node looks for missing files every 17 s and not twice a second, and reads its catalog's files every 5 minutes.
