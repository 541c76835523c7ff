# An export ended when its token gained a right

**Found by** an independent test of the fixes to guards and erasure. **Shown by** `access-other-dataset-breaks-off-export`: another of its datasets had been
created. No release had this.

**Cause.** Any change of the rights ended a request.

**Fix.** Only the loss of one does.

**Test.** `an_export_outlasts_a_gain_of_rights`.
