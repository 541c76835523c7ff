# An update that got 401 had been saved

**Found by** an independent test of the fixes to guards and erasure. **Shown by** `access-refused-update-is-saved`: its token ended between the saving and the
start of its run. No release had this.

**Cause.** The new check of each proposal covered the start of the run too.

**Fix.** That is not checked. A refusal after a try whose outcome is unknown is a 503.

**Test.** `a_revocation_refuses_neither_what_has_been_saved_nor_the_next_token`.
