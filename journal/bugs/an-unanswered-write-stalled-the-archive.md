# One unanswered write stalled the archive for an hour

**Found** by the review of 0.4, with `archive-stalls-on-one-unanswered-write`. The bucket took a page of 179 kB and never answered.

**Cause.** The client cannot tell sending from silence, so any write over 64 KiB had the limit of the largest chunk on the slowest link.

**Fix.** The first try gets 30 s and its size at 100 kB/s, and each further one eight times as long for sending. In the script the archive now goes on after 32 s. Sending a second copy beside the first was rejected, since that halves a slow link.

**Test.** `a_long_write_that_is_never_answered_is_repeated`, in `backup/src/store.rs`.

**Cost.** Below 100 kB/s for each transfer, a large chunk is begun twice or three times.
