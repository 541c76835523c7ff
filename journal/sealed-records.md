# Sealing old records, so that a cluster never fills up

**The problem.** Every batch had a record in every node's memory, a record in two history files, and a file on three disks, for good. So had every version, but
for the file. Nodes of 1 GiB refused all writes after 49,236 small updates, and a purge freed nothing ([long-histories.md](long-histories.md),
[bugs/catalog-memory.md](bugs/catalog-memory.md)). About sixty files read `catalog.batches`, and the state machine itself went through all of it for a rebuild, a
withdrawal, a purge and a restore.

## The options
Only the last was built. The others lost on paper, so they have no numbers.

| option | why not |
|---|---|
| Fold old batches into a base snapshot, and drop them | An old batch could no longer be retried, withdrawn or named in a proof. |
| Keep the map on each node's disk, and let the state machine read it | A bad disk would then stop a replica or, worse, make it differ. A new node would still be sent everything. |
| One hash-chained ledger, in the place of the history files and the merging of forks | It would rewrite the code that keeps data after a fork, which this problem does not need. |
| Small chunks in the log and in their records, with no file until they are sealed | The quickest save. But triples would then lie in Raft logs and history files, which a purge must erase, and a lost chunk would be a second kind of thing. |
| **Volumes beside a catalog that keeps the open records** | Chosen. `catalog.batches` keeps its type, and with under 5,000 batches nothing is ever sealed. |

## The decisions within it
- **Records and chunks are in different files.** A refill needs the record of a batch whose chunk is lost, so the two must not be lost together.
- **Every node holds every volume,** as every node had every record before. With three copies, losing three disks would have ended all writes, since nobody
  could have said that an id was new. With fewer than three machines a volume is written twice, and either file mends the other.
- **Only open records change.** A withdrawal reopens one record, and the open one counts. The first plan was to reopen the whole volume, so that a record would
  be in one place only. But a thousand scattered withdrawals would have brought the whole history back into memory. A whole volume is reopened only when it
  has lost a file. Its lost batches are then named, refilled and given up by the code that was there.
- **The state machine still decides that an id is new.** The sender looks in the volumes, and says how far its copy of the catalog went. If more has been sealed since,
  it must look again. Four bytes of each id's hash in the catalog would have been simpler, but would be a quota again, of some tens of millions.
  So each node makes a sorted index in scratch files, from the hashes at the start of each volume.
- **A changeset names sealed batches by ranges of numbers, and each member looks them up itself.** The coordinator would have held and sent about 300 MB
  for a million chunks (worked out, not measured). The price: a sealed chunk is not dealt to a node that holds it, and such a changeset is loaded in one portion.
- **A purge writes every volume and pack anew.** That costs less than its rebuild, and needs no account of which bytes of a pack are dead.
- **A volume's job vouches for it.** The leader reads the catalog first and opens the job after. So a catalog that knows the job has had every record in the volume,
  and a node that restarts compares only the records in its history file. It reads its own volumes only if their jobs are of another history.
  Comparing positions in the log would have needed no reading at all, but would raise a false alarm on a node that returns after a restore.
- **A restore into an empty cluster comes in parts,** and is sealed as it goes. Otherwise a cluster could have made a backup that nodes of its own size could not take.

## What it shows
One run of `benchmarks/long_history.py` at df8f056d, in the `fast` profile, with the files in memory. The three nodes and the clients shared four cores of a machine whose
load rose from 60 to 400. Time ran out before a million, so the last column was taken by calling the benchmark's functions on the paused cluster. The closure then equalled the reference reasoner's.

| updates | 10,000 | 100,000 | 790,250 | last over first | aim |
|---|--:|--:|--:|--:|---|
| files on a node | 278 | 334 | 933 | | under 10,000: met |
| idle CPU of a node | 2.2% | 1.5% | 3.2% | 1.46 | 1.5: met narrowly, within the noise |
| resident memory of the largest node, at rest | 130 MiB | 195 MiB | 300 MiB | 2.3 | 1.5: **missed** |
| from a restart to the next saves | 0.52 s | 1.28 s | 1.72 s | 3.3 | 1.5: **missed** |

Just after the last restart each node had 100 MiB, so the history needs no more than that. Where the other 200 MiB are has not been found out. The guesses are the caches that
fill with the data, which grew to over a million triples, and what the allocator keeps. The restart times are wall times under very different loads, and want a quiet machine.
The index is the only part of a restart that is known to grow.

## What went wrong on the way
- The catalog checks a report of lost history again, but cannot see sealed records. A node whose copy was merely behind could have raised a false alarm. It now
  catches up before it compares. This was found by thinking, not by a test.
- A reader that holds an old copy of the catalog names chunk files that a seal has dropped. Readers that go through all batches take the page again from a later
  catalog, and audits name a chunk by its batch. Keeping the old files for a minute would have needed a clock, and up to 8,000 more files.
- A chunk keeps its checksum when it moves into a pack. Otherwise each incremental backup would copy it a second time, and a salvage could not tell a packed chunk from a lost one.
- Listing a backup's batches in the order of their sequence numbers broke the test that compares answers with release 0.3's. They go by id within a volume.

## What still grows, or is limited
- Batches that wait for a run cannot be sealed, since their version's record is made from them. They keep the old limit, until a run.
- A cluster that has lost history reopens all its volumes for the restore, and takes the backup whole. So `http/history_room` stays, and that restore needs about 5 KiB a batch.
- The catalog keeps a few hundred bytes for each volume, each chunk over 256 KiB, each purge and each change of rules, and a range for each withdrawal. Volumes are not merged.
- The changes between versions are not sealed. They were bounded before, at 32 MiB or two million rows.
- A withdrawal loads all later patches again, as before. The first write after a restart waits for the index, which is made anew from 8 bytes a batch.
- A list by prefix, `erase`, `verify` and a backup read every volume. `backup`, `restore` and `salvage` hold the whole history in the command's own memory.
  No mend has been built. The archive's pages would serve as the format. But a backup is compared with the last one by the ids of batches, and a restore may give those other places, so pages cannot be compared pairwise.
  That comparison, `--keep` and the merging of disks in `salvage` would each need a sort on disk.
