# The remedy after a purge asserted the old, wrong value

**Found by** a review of 0.6.

**How it showed.** The advised opposite edit made a patient both 7 and 71 for good.

**Cause.** A purge made corrections final.

**Fix.** They can be retired after a purge, under the guards of the graphs that their masks are in. See [what is noted for corrections](../notes-for-corrections.md).

**Test.** `a_purged_correction_is_retired_under_the_usual_guards_and_stays_so`, and the model test.
