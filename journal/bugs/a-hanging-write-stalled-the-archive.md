# A write that hung in the archive's folder stalled the archive for good

**Found** in the review of the mend for reads that hang. The status showed a growing lag without an error, even after the folder was back.

**Cause.** Only small reads had a time limit. One around a whole write or pruning would have let the abandoned thread go on to rename and delete.

**Fix.** Each single call of a node to a folder has the limit (`backup/calls`), which replaces the one for reads. What is abandoned is one call, as with a request to a bucket that is never answered.

**Test.** `a_write_that_hangs_for_good_is_given_up`.

**Cost.** A call that takes over 10 s is repeated, with 10 s more each time.
