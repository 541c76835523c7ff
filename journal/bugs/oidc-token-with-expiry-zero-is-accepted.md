# A token that ended in 1970 was accepted

**Found by** the review of 0.4. **Shown by** `oidc-token-with-expiry-zero-is-accepted`: `exp: 0` got its grants from a release build.

**Cause.** The library subtracted a margin from `exp`, which wrapped round.

**Fix.** No margin is passed. The caller keeps the expiry, which every check of its rights compares with the clock.

**Test.** `a_token_that_ended_in_1970_is_refused_and_a_missing_audience_is_named`, which also covers the refusal of a token without the audience, as Keycloak
issues by default.
