# A holder that was no longer confined withdrew the wrong namesake

**Found by** an independent test of the fixes to guards and erasure. **Shown by** `access-withdrawal-takes-namesake-of-batch`: her list had two batches under
one id. No release had this.

**Cause.** The holder's ending was hidden from unconfined tokens too.

**Fix.** They see whole ids. An administrator means the id as it is listed, and a writer gets 409 for a withdrawal that could mean either.

**Test.** `a_holder_keeps_its_own_ids_beside_replacements_and_under_other_rights`.
