# A draft's run fails while a batch's holders are paused

**Found by** the review of 0.4. **Shown by** `drafts-run-fails-while-holders-pause`: the report said `failed`.

**Cause.** It was failed so as to free the drafts' one slot.

**Fix.** It waits, and gives way to other drafts. It fails only if the batch is lost. A request that waits for it gets 503.
At first a batch counted as lost once its holders had been silent for `--gone-after`, so an independent test of drafts still failed the run with a pause of 15 s. Now only a batch without any holder does.

**Test.** `a_run_waits_for_the_holders_of_its_batch_and_lets_other_drafts_go_first` and `a_run_waits_even_for_holders_that_are_taken_for_gone`.
