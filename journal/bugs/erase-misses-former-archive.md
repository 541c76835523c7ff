# `erase` said nothing of a former archive

**Found by** the review of 0.4. **Shown by** `erase-misses-former-archive`: the person could be restored from it.

**Cause.** The catalog forgot a place when it got the next.

**Fix.** It keeps the places, also that of the cluster from which it was restored. `erase` and `admin purge` name them.

**Test.** `a_canary_in_every_place_that_a_purge_reaches_is_gone`.
