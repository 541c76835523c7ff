# A fold stopped the nights after a month

**Found by** a review of 0.6. With 40% of each disk free, every night got a 503 that asked for a purge.

**Cause.** The chain that a fold had covered counted as what only a purge frees. It would have gone after three more nights, which were refused on its account.

**Fix.** Covered releases do not count, and a fold is judged by the same estimate as uploads. See [room-for-releases.md](../room-for-releases.md).

**Test.** `a_release_that_a_fold_has_covered_is_no_reason_for_a_purge` in `node/files/superseded`.
