# Acknowledging a write only once the archive has it

## The problem
The archive trailed by about five seconds, so the loss of every disk lost acknowledged writes: 498 of 16,290 [in one trial](archive.md#measured). 0.5 [declined the price](what-no-disk-knows.md), that a hung archive stops writes. That is for the operator to decide.

## Where to wait
| option | |
|---|---|
| Where a command is proposed | It misses each retry that finds its change made, and proposes nothing. An update would wait before its run, and the version would be missing. |
| Beside each call that confirms the history files | There are seven, and a new kind of change needs another. |
| For every answer | The simplest. But one write to a hung archive would stop all queries. |
| **In one layer of the HTTP server, for all routes but those listed** | Chosen, and the only one built. |

Waiting only for writes would not do. After a 503, `ingest` looks its batch up, finds it, and ends with 0. A repeated `draft discard` gets 404. So lists of batches, drafts and settings wait too, and so do refusals.
Queries, exports and runs do not, nor what an operator needs to mend things.

## What to wait for
The node takes the revision of its catalog once the route has answered, and asks the leader for a backup with that history. It does not know what the request did.
Most revisions change no history, so the leader also says yes if its last backup has the same history as its catalog.

The leader could instead have noted the archived revision in the catalog, where every node sees it. But that note makes a new revision, which the next answer would wait for, and so on. The catalog would have had to number the changes of its history, in every command.

A write is not refused beforehand when the archive is known to be down. A revocation must take effect even then, and so must the withdrawal of a lost batch, which may be why the archive is stuck.

The time limit of 10 s starts again with each file that the archive takes, so a large batch is not sent twice.

## The setting
It is a standing setting under the cluster's number, like the place. Naming a place leaves it alone, since runbooks say to repeat that command, and that must not weaken a promise. Only `--no-wait` and `--off` end it. Neither needs the place to answer.

## Backups for each write
All who wait share the next backup. The leader skips its look at the claim and the list of manifests for those, and still takes it every five seconds.
With the last 720 kept, an hour of history would have shrunk to a minute. So a backup that follows a kept one within five seconds does not count, and a thousand of those bring the tidying forward.

## Measured
`INSERT DATA` of one triple, until it is published. Three nodes of one worker, a folder on their own disk, a development build, and a machine with a load of 50 on 32 cores. Three turns each, alternately.

| | without | with `--wait` |
|---|---|---|
| one client, median | 33, 35, 40 ms | 87, 94, 89 ms |
| one client, 99th percentile | 50, 47, 65 ms | 108, 156, 147 ms |
| 16 clients, updates a second | 246, 205, 221 | 134, 118, 115 |
| 16 clients, median | 64, 76, 68 ms | 119, 134, 139 ms |

After 7,200 updates the archive had had at most 1,034 manifests, and a restore had every triple. Its pages took 256 MB, since each backup writes the open page of up to 256 records again.
A backup writes its chunks, its pages and its manifest one after another, and reads each back, so a distant bucket adds some twenty round trips. That was not measured. Writing them side by side is the next step, if it matters.

**Tests.** `backup/waiting.rs`: fourteen kinds of change, the loss of every disk under writers while leaders crash, and a hung archive.
