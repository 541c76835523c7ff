# One user took every connection

**Found by** the review of 0.4. **Shown by** `oidc-one-user-takes-every-connection`: thirteen of a provider's tokens took all 4,096.

**Cause.** Connections were shared by a token's text.

**Fix.** They are shared by its name.

**Test.** `many_tokens_of_one_name_leave_connections_to_others`.
