# A replacement could not be refilled again after a purge

**Found** by an independent check of the promises. It had blank nodes, had been refilled once, and was then cut by a purge. Runs waited, although the archive had it.

**Cause.** Its record kept the hash of the uncut rows, so the archive's exact copy seemed to have other labels.

**Fix.** The record also says how many rows were hashed. A backup with fewer is from after the purge, and so has the labels of that refill.

**Test.** `a_replacement_is_refilled_again_after_a_purge_has_cut_it`.

**Cost.** None.
