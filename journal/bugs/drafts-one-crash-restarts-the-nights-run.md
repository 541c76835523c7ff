# One crash restarts the night's run

**Found by** the review of 0.4. **Shown by** `drafts-one-crash-restarts-the-nights-run`: from round 34 to round 0.

**Cause.** The repeated request moved the draft's base.

**Fix.** It waits for the run first. See [resuming a publication](../resuming-a-publication.md).

**Test.** `a_request_that_is_repeated_after_a_crash_goes_on_with_the_run`.
