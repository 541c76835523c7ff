# The gate missed shapes that were set during a publication

**Found by** the review of 0.4. **Shown by** `drafts-gate-misses-shapes-set-meanwhile`: a draft that waited for its datasets was published with a violation.

**Cause.** Nothing tied the publication to the shapes that it had passed.

**Fix.** See [guards hold when a change lands](../guards-at-landing.md).

**Test.** `nothing_that_a_guard_forbids_takes_effect_once_it_is_set`.
