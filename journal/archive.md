# The archive

## The problem
A backup passed every byte through one node and one client, and the recovery point was whenever somebody had last run one. Two known issues had the same root:
nothing outside the nodes' disks knew what they had held.

## Why not run `tessera backup` every few seconds
A manifest holds all records: 4 MiB for 3,009 small batches, so over a gigabyte for a million. Each backup also lists every chunk, and writes one object for each.
All three grow with the history, and the leader may have 1 GiB.

| option for the records | why not, or why |
|---|---|
| A whole manifest each time | As above. |
| A manifest, and then a log of changes | A restore replays the log, so it needs compacting, which is a whole manifest again. One damaged entry loses all later ones. |
| The volumes and history files as they are | They name the cluster's files, and are in the data format, which backups are meant to outlive. |
| **A manifest that names pages, each a small manifest** | Chosen. There is one page for each volume, and one for each 256 open records. |

Only the last was built. A page has a *key*, the hash of its volume's labels and of the open records in its range. So the leader knows which pages are stale without reading a volume,
and a new leader knows which pages it need not compare. `restore` joins the pages, and from there on runs the code that it always has.

Small chunks go into packs, since a bucket takes three requests for each file. A pack may hold one chunk that a purge erases and one that it keeps, so no pack is used again after a purge.

## Whether a restart waits for the archive
| | a cluster on old disks | a bucket that is down |
|---|---|---|
| Compare in the background | answers from an old version, and may give its number again | no harm |
| Wait until it has been compared | answers nobody | any loss of the quorum becomes an outage until an operator comes |
| **Wait, but for 15 s at most** | answers nobody | 15 s, and the alarm comes late if both happen at once |

Elsewhere no timer stands in for a silent node. But a node may have the only copy of a batch, and a cluster without an archive would not have waited at all.

## Smaller decisions
- The place is a standing setting under the cluster's number. Otherwise a test cluster that is restored from production would write into production's archive.
- A file marks the place. Without it, a mount that is missing looks like an empty archive, which is never ahead, and the nodes fill their root disks.
- The lag is in the catalog, so every node reports it. The task that notes it never touches the place. An idle cluster commits nothing.
- A purge waits for the archive. Promise 6 speaks only of later backups, but nobody who reads "erased" expects the cluster's own archive to be exempt.
- Segments are not archived. They can be recomputed, and merges rewrite them all the time.

## Measured
A development build on a crowded machine: three nodes of 1 GiB, a folder, and 24 clients that saved batches of one triple for 160 s. The leader was killed four times, and at the end all nodes at once.

| | |
|---|---|
| batches acknowledged | 16,290 |
| the highest lag that the status showed | 11 s |
| missing from a restore | 498, all from the last 4.2 s |
| in the archive | 26 manifests of 62 KiB, 115 pages of 22 MiB, and 87 files of chunks of 1.2 MiB |
| pages written in each fifth of the time | 2.7, 5.3, 2.9, 5.7 and 5.8 MiB |

A record is written about twice: while it is open, and again in its volume's page. It has not been tried with a million records, or with a bucket other than `moto`.

## A wrong guess
A test expected a new manifest after damaged files had been mended. None was written: names are checksums, so the mended files made the old manifest whole again.
