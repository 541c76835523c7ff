# A renewed token got its predecessor's 401

**Found by** an independent test of the fixes to guards and erasure. **Shown by** `access-renewed-token-gets-401-of-old-publication`: it had joined the
publication that the revoked one began. No release had this.

**Cause.** Requests were joined by their holder, and checked as the first of them.

**Fix.** They are joined only if their tokens have one name and one end.

**Test.** `a_revocation_refuses_neither_what_has_been_saved_nor_the_next_token`.
