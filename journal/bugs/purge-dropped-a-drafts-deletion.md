# A purge dropped a draft's deletion of a triple that another graph had

**Found by** the review of 0.4. The triple was then added live, and stayed when the draft was published.

**Cause.** A deletion stayed only if its own graph had the triple, although the manual says any live graph.

**Fix.** It stays if any has.

**Test.** `a_purge_keeps_a_drafts_deletion_of_a_triple_that_another_graph_has`.
