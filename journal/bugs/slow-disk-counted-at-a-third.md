# A slow disk held up a whole run, and was not left out

**Found by** CI, in one run of `failures::a_full_or_very_slow_disk_is_worked_around`. With 1.5 s for each sync on one member, 44 rounds took 32 s in one attempt.

**Cause.** A save counted for a third of its time, since [three can be under way at once](one-stall-counted-three-times.md). But of thin rounds only every second is saved, and then no two saves overlap.
So 32 s of waiting counted as about 10, which is just the threshold. The verdict came in the run's last rounds, or never.

**Fix.** A save's time is divided by the number of saves that can be under way beside it, given how many rounds it covers.

**Test.** `a_save_that_overlaps_no_other_counts_in_full`. The test that CI failed is unchanged.
