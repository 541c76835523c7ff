# A draft's run fails while a batch's holders are paused

**Found by** the review of 0.4. **Shown by** `drafts-run-fails-while-holders-pause`: the report said `failed`.

**Cause.** It was failed so as to free the drafts' one slot.

**Fix.** It waits, and gives way to other drafts. It fails only if the batch is lost. A request that waits for it gets 503.

**Test.** `a_run_waits_for_the_holders_of_its_batch_and_lets_other_drafts_go_first`.
