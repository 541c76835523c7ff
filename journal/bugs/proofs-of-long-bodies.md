# Some facts of random closures had no proof in time

**Shown by** the seeds 801241, 801325, 801882 and 801923 of [a review](../engine-review.md). The prover's limit on its work has since made them end, but it gave up on 3 of the 40 facts of the last.

**Cause.** Before the forward reasoner has shown a clique's members to be equal, it has each fact in many spellings. It tried every combination of them for a long body.

**Fix.** It goes on only once from partial matches that agree in all that is still needed (`proof/lower/forward`). All 160 facts are proved, the slowest in some seconds.

**Test.** `a_long_body_among_large_cliques_keeps_no_fact_from_its_proof`, among the long tests.

**Cost.** Up to 9 MB for each proof.
