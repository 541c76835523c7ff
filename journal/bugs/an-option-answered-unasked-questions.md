# An option of `restore` answered questions that had not been asked

**Found** as a lead in a review of the restore, and reproduced on one node. A rollback lost `erase --block`, and the name was loaded again. `restore --accept-data-loss` ended with exit 0, and the person was live.

**Cause.** That option waived every question, also the two that only `--keep-lost-batches` answers. And a refusal had only the first question. An operator who answered it answered the others unseen: asked about an erasure, he also gave up batches that the backup lacked.

**Fix** (`catalog/doubts`). The checks collect their questions, and the refusal has them all: one of each kind, and up to 20 settings. `--accept-data-loss` answers only those that name it.

**Tests.** `a_restore_asks_all_that_an_option_would_answer`, and one more step in `a_restore_asks_if_a_later_batch_may_have_what_the_lost_side_has_erased`.

**Cost.** If both sides have erased, the lost batches can no longer come back withdrawn. They come back as they are, and the operator repeats the erasures, as the refusal says.
