# An archive that went away during its tidying was written to the empty folder

**Found by** `archive::a_place_that_is_away_is_reported_…`, which failed once on a crowded machine: the folder that stood in for the archive was not empty. The test did not say which file it held, so the cause comes from reading the code.

**Cause.** Tidying checks the archive's mark once, at its start. If the mount goes just after that, the claim and every backup seem to be missing, and are written again.

**Fix.** The mark is read again between those readings and the writing. That is one more small read for each backup. A write that is already under way can still land there.

**Test.** That one, which meets the race only rarely.
