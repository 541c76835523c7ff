# Old disks deleted the only copies of 4,000 batches

**Found** by the review of 0.4, with `sealed-old-disks-delete-batches-that-they-have`. A pack's three holders came back on disks from before the seal, and deleted the batches' own files.

**Cause.** Those files were no longer on record, and nothing connected them with the pack.

**Fix.** They stay while a later pack is short of copies, and the leader packs their chunks anew. See [lost packs](../lost-packs.md).

**Test.** `old_disks_give_back_the_batches_of_a_pack_that_they_lack`, in `cli/tests/storage/remnants.rs`.

**Cost.** A new command and a new call between nodes. Leftover chunks may stay on a disk while a node is down, though never past a purge.
