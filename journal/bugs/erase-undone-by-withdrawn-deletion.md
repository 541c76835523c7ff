# Withdrawing an earlier deletion brought an erased person back

**Found by** an independent test of erasure.

**How it showed.** A diagnosis was deleted, the person was erased with `--no-purge`, and the deletion was withdrawn, as the console's Undo does. The diagnosis was back, and the purge kept it.

**Cause.** An erasure deletes only what is asserted. What an earlier patch, `DROP` or replacement had taken away stayed in the older batches, and only `--block` guarded it.

**Fix** (`ingest/erasures`). Until the purge, a batch that removes triples cannot be withdrawn if it was sent before an erasure, live or in a draft. A batch of a draft counts from when it was sent, not from its publication.
A draft that had already withdrawn such a live batch is not published, even by force: two drafts that each withdraw one release together bring back a third, which the search saw in neither.
The purge would refuse all of these too, so the refusal only begins earlier. An erasure counts as a change of the guards, so a withdrawal that was checked before it does not land after it.

If every row of the erasure has a blocked term, the exact check of blocked terms decides instead, as before. The rows of blank nodes have none.
A test of this fix found that the empty notes which `erase` leaves for the files of drafts were taken for erasures without a block. They are now passed over.

| not chosen | why |
|---|---|
| Have the erasure delete what the older batches have, too | It would read every batch, and could not tell the aliases and blank nodes that those would give. |
| Block the terms until the purge | It refuses new batches, which the operator has not asked for, and misses the blank nodes. |

**Tests.** Those of `runs/erase_undone.rs`.

**Cost.** An unrelated earlier deletion or release cannot be withdrawn either. Withdrawing a removal reads the sealed records after it, back to the last purge at most.
The erasure's own patch can still be withdrawn, which is the way to give up an earlier removal that is lost.
