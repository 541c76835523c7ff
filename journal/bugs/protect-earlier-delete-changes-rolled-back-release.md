# Withdrawing a DELETE changed a protected graph after a rollback

**Found by** the review of 0.4. **Shown by** `protect-earlier-delete-changes-rolled-back-release`: the DELETE had been harmless when it was saved.

**Cause.** It was taken to stay so, although a draft had since brought its triple back.

**Fix.** Publishing a withdrawal makes all earlier deletions from every graph count as unchecked. Saving such deletions under their graphs was rejected: every
other change would overtake them.

**Test.** `a_deletion_that_a_rollback_has_made_reach_a_protected_graph_stays`.

**Cost.** Those deletions can then be withdrawn only in a draft. The rolled back graph still lacks the deleted triple, as the order of batches says.
