# A wait for changes outlasted its token

**Found by** the review of 0.4. **Shown by** `access-wait-for-changes-outlasts-expiry`: an expired token got versions that were written later.

**Cause.** The expiry was looked at once.

**Fix.** A read ends when its token expires or is revoked, also amid its body.

**Test.** `an_export_is_logged_when_it_begins_and_ends_with_its_token`.

**Cost.** A long export needs a token that outlasts it.
