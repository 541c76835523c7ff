# After an erasure without a purge, the next night was refused for its losses

**Found by** a review of 0.6.

**How it showed.** 409, "Is a part missing?", until somebody purged.

**Cause.** The head still had the erased rows, and the release lacked them.

**Fix.** Rows that the filter stops count on neither side.

**Test.** `what_an_erasure_has_deleted_is_no_loss_of_the_next_release` in `cli/tests/runs/erase_unsettled.rs`.
