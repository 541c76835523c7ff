# A lost patch could not be withdrawn once anything was blocked or protected

**Found by** an independent test of the operator's tools. **Shown by** `runbook-lost-patch-cannot-be-withdrawn`: the withdrawal was a 503 for good.

**Cause.** Both checks read the lost chunks.

**Fix.** Protection goes by the record. For blocks, the patch is taken to have deleted every earlier row with a blocked term, and a refusal names that term.

**Test.** `a_lost_patch_can_be_withdrawn_unless_it_may_have_deleted_a_blocked_term`.
