# A batch that is on no disk

## The problem
Four of five disks were rolled back. The fifth knew of 30 batches, and had 21 of them. All 30 were sent again, and each got 200,
because a retry was compared with the record alone. Nothing was published, and no status, report or log named a batch. `tessera ingest`
did not even send the files. The README said that no program could mend this, although the sender had the content and the catalog its hash.

## When a batch counts as lost
| option | verdict |
|---|---|
| The catalog has no holder, or only gone ones | Used for the status, the alert and the run, since it costs no I/O. Not enough for a retry: a copy that has rotted stays on record until the scrub. |
| A holder reads each chunk before a retry is acknowledged | Chosen for retries. It is one read of the stored chunk, beside parsing the whole text again. One sound copy will do, since repair makes the others. |

At first a retry whose holders were merely silent was refilled too, since the client had brought the cure. But a node that has just started leads before it has joined, and its call to its own
last process fails. So a sound batch was refilled, and for a record of 0.2, whose hash can be forged, with other rows. An unchanged release was saved anew in the same way.
Now a chunk is damaged only if each holder says so or is gone, going by a catalog that is read after those answers. Anything else is a 503, for 15 seconds at most if the holders are dead.
The test's first version delayed only the joining, and passed on the old code too: the verdict must come from a catalog of before the joining, and the refill after it.
The other uses of "no holder is up" only wait, recompute a closure, or offer a copy. `restore` still lists such batches, and its refill waits for the same verdict.

## How to refill
| option | verdict |
|---|---|
| Make the same bytes again, and store them under the old file's name | Needs no new command. But it ties every later release to the chunk format and to where the text was cut, and fails for reordered rows, which are a valid retry. |
| Withdraw the batch, and save the content as a new one | Moves it to the end of the order, so later deletions no longer apply to it. |
| New chunks, swapped into the record by one command | Chosen. The record's two hashes are sums over rows, and say nothing of the encoding. |

The command names the chunks that it replaces, so it is refused if another refill or a purge has come between. It ends an attempt that is
loading the batch, and starts a running purge over, whose rewritten lists may name the old chunks.

Those hashes are of the rows *as sent*, and two things are saved otherwise:
- **A purge has cut the batch.** A resend has the erased rows, and nothing says which they are. It is refused. A backup from after the purge
  is taken, by its record and its number of rows, as in any restore.
- **A replacement's blank nodes were relabelled.** My first plan was to label them again in the same way, and to record a hash of the rows as
  saved. That failed before it was written: labels depend on what the graph held then, and old records would lack the hash. So a resend
  keeps the batch's own labels. The published closure then disagrees with the chunks, and an update that deleted such a node would be undone by the next
  rebuild. So the catalog notes that, counts it as a waiting change, and builds the next version from the batches. If a later patch or update names
  any stored blank node, the resend is refused, since a label does not say which release it came from. That refuses too much, and a backup still works.

`tessera ingest` first refills, and then judges as usual whether a file is to be applied anew. With the closure lost too, that judging waited for a rebuild, which
waited for the next command's batch. I found that only on a directory of 0.3 with all its files deleted. The command now ends after refilling while other batches are lost.

## Giving up
A withdrawal had always let the run go on. But backups hold withdrawn batches, so they failed until a purge, and a batch from before a purge could
not be withdrawn at all. Now the withdrawal of a lost batch drops its chunks from the record, and is allowed after a purge. Marking it as purged
would have needed no change to restores, but `salvage` takes each such mark for a purge of all earlier batches.

## ETags
After a rollback of all disks, version numbers are given again, and the `ETag` was only the number.

| option | verdict |
|---|---|
| A hash of the version's record and its last batch's | Stores nothing. But a version without batches needs a walk back, and one that is published again from the same batches keeps its tag. |
| A hash chained over all records | Every change to what a record holds would have to keep the chain. |
| A stamp in the version's record | Chosen. It hashes the next job's id, which a recovery moves on by a random amount, and the time of publication. So it needs no new input to the state machine. |

`If-Match` with a tag is checked once, before all routes. The catalog still decides by the number, together with the change.
A tag from a lost history could raise the alarm of lost history. It does not: any reader could then stop the cluster, unless tags were signed.
