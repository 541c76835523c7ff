# A disk that batches had filled could not be freed

**Found by** the review of 0.4: `disk-filled-by-batches-is-never-freed`.

**How it showed.** After too large a load, its batches were withdrawn as the error advised. That freed nothing, the purge neither ended nor failed, and every write got 503.

**Cause.** Uploads and runs stopped at the same mark. Only a purge deletes chunks, and it first needs room for a second closure.

| option | |
|---|---|
| A purge first drops the withdrawn batches that no version has held. | It would need no spare room. But a purge that is cancelled would have taken something away, and small batches share packs and sealed volumes, which take room to rewrite. Not built. |
| A purge may use `--disk-reserve`. | That is 1 GiB at most, and the catalog needs it. |
| Uploads always leave room for a rebuild. | A cluster whose closure takes a third of its disks would refuse every night, though a night needs no rebuild. |
| **The same, but a disk that is short of that room still gives uploads a quarter of what it has between two versions.** | Chosen (`node/files/headroom`). |

The room for a purge is taken to be twice a node's share of the closures, and 256 MiB. Batches of up to 16 KiB may take half of what is kept, so edits go on. Restores and purges are not held back.

**Cost.** Uploads get 503 sooner. A disk with less than a purge's room takes no large batch once a tenth of it is left. The call that writes a file has a new field.

**Left.** If the disks had too little room for a rebuild before the load, or barely enough, the purge still needs more disk. So does a cluster that 0.4 has filled.

**Tests.** `a_load_that_has_filled_the_disk_can_be_withdrawn_and_purged`, `uploads_leave_room_for_a_purge_or_else_most_of_what_there_is`.
