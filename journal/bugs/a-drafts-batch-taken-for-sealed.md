# The retry of a draft's batch was taken for that of a sealed one

**Found** by the review of 0.4, with `sealed-draft-retry-skips-third-history-file`. It was acknowledged while only two history files had it.

**Cause.** Once anything was sealed, any id that was not among the open live batches counted as sealed.

**Fix.** `confirm_history` also looks in the drafts.

**Test.** `the_retry_of_a_drafts_batch_is_confirmed_by_three_machines_although_other_batches_are_sealed`, in `cli/tests/storage/remnants.rs`.

**Cost.** With fewer than three machines up, such a retry is a 503, as it is before anything is sealed.
