# Three bits lost a pack of 4,096 batches

**Found** by the review of 0.4, with `sealed-three-bits-lose-a-whole-pack`. Each copy had one bad bit, in another batch.

**Cause.** Repair knew only whole files.

**Fix.** See [lost packs](../lost-packs.md).

**Test.** `of_a_pack_whose_copies_are_all_damaged_only_the_batch_is_lost_that_none_has`, in `cli/tests/storage/remnants.rs`.
