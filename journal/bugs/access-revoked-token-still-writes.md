# A revoked token still wrote

**Found by** the review of 0.4. **Shown by** `access-revoked-token-still-writes`: an upload that was open replaced a graph after the revocation.

**Cause.** The caller was confirmed only when the head arrived.

**Fix.** See [guards hold when a change lands](../guards-at-landing.md).

**Test.** `nothing_that_a_guard_forbids_takes_effect_once_it_is_set`.

**Cost.** A proposal has one more field. An upload whose token expires meanwhile is refused.
