# A crash during the checks discards the night

**Found by** the review of 0.4. **Shown by** `drafts-crash-during-checks-discards-the-night`: a complete closure was made again.

**Cause.** Waiting for copies used up the tries, and any error made the draft give up its closure.

**Fix.** Only a 409 does. See [resuming a publication](../resuming-a-publication.md).

**Test.** `a_closure_that_was_made_for_a_look_outlasts_an_edit_and_a_crash`.
