# The fault run `catalog-rot` waited for rot that was gone

**Found by** a full run of CI under load, with sealing set low: "the rot is found" was not met in 120 s. The fault was the test's.

**Cause.** The test spoils a node's five files in turn, reads the count of repairs before the last one, and waits for it to rise. The node's log shows a scrub 30 ms before the wait began.
It had repaired and counted the first four. That left only the history file, which sealing writes anew from memory. The rot went with the old file, so there was nothing to find.
Both copies were whole at the end of the run.

**Proof.** With a pause of 4 s before the last file, so that a scrub always falls there, the old test failed with seeds 1 and 2. The new one passed with both.

**Fix.** If the history file is replaced before the count has risen, the test spoils the new file too. It still demands a counted repair after the last damage, within the same time.
To accept a replaced file as repaired would have been simpler, but would pass on a node that never scrubs.

**Test.** `rot_in_every_catalog` in `faults/kinds/catalogs.py`.
