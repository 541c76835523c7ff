# A restore brought back a person whom 0.4 had erased

**Found** by an independent test of the upgrade. A cluster went on from an old disk under 0.4, erased and blocked somebody whom only a draft named, and was upgraded. The restore of the lost batches asked nothing.

**Cause.** 0.4 gave no link to a block or to a patch in a draft, and what has none counted as older than the fork. Reading showed the reverse too: a backup of 0.4 without drafts has no ids, and seemed to know every later block.

**Fix** (`catalog/doubts`). Such a block or patch is placed by its date. The restore asks unless a batch that both sides have was saved after it. A backup without ids knows no change that has a link.

**Test.** `a_block_is_held_against_a_lost_batch_across_the_upgrade_from_0_4` in `crates/catalog/tests/lost.rs`.

**Cost.** A needless question if the erasure was the last thing before the fork. A clock that was far behind at the erasure still hides it.
