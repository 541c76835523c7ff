# A revoked administrator still changed settings

**Found by** the review of 0.4. **Shown by** `access-revoked-admin-still-grants`: a body sent after the revocation granted the role admin.

**Cause.** The caller was confirmed before the body was read.

**Fix.** See [guards hold when a change lands](../guards-at-landing.md).

**Test.** `a_revoked_administrator_changes_no_setting_through_an_open_request`.
