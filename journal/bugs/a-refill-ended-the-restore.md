# A restore that had to refill a batch ended with success, unfinished

**Found** as a lead in the review of restores, and then reproduced. A restore was interrupted after its last batch, and that batch lost its copies. The repeated command refilled it and exited 0, while queries still got 503.

**Cause.** The command took any lost batch to mean that a refill was all that was asked.

**Fix.** The status has `unfinished_restore`, and the command goes on if that is set.

**Test.** `a_restore_that_has_to_refill_what_it_had_sent_still_finishes`.

**Cost.** None.
