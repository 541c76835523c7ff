# An upload under way replaced a protected graph

**Found by** the review of 0.4. **Shown by** `protect-upload-under-way-lands`: it landed after `admin protect`, and could be withdrawn live too.

**Cause.** The patterns were read once, when the upload began.

**Fix.** See [guards hold when a change lands](../guards-at-landing.md).

**Test.** `nothing_that_a_guard_forbids_takes_effect_once_it_is_set`.
