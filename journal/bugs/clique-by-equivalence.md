# A clique from a symmetric and transitive property cost its square

**Shown by** `engine-clique-quadratic-by-exact-match`: 50,000 links of `skos:exactMatch`, a subproperty of `owl:sameAs`, first got 2.5 billion pairs.

**Cause.** Such a predicate was closed in the round that brought its links, before any rule had made equalities of them.

**Fix.** The new pairs are counted first. With equality on, a predicate that lacks over 128,000 pairs, and over four for each triple that it has, is postponed
until a round adds nothing. Meanwhile all rules but its transitive one see the links. It is then closed from all its triples, which the limit keeps cheaper than the pairs would have been.
The transitive rule stays unsettled while it waits, so a checkpoint needs nothing new, and an execution that cannot close the predicate joins it in full.

Looking for a path of subproperties to `owl:sameAs` would have missed derived schema, keys and users' rules.

**Tests.** `a_clique_is_merged_before_the_equivalence_that_makes_it_is_closed` in `engine/tests/costs` counts the work. `Case::random_cliques` checks closures through nights,
deletions and resumed runs, with the limit at zero in some. `a_postponed_equivalence_gets_its_pairs_whoever_takes_over` in `conformance/tests/engine` resumes from every
round of the wait, with and without tables, and renames the predicate meanwhile. It fails if the transitive rule is settled while it waits.

Other transitive properties are [mended in another way](clique-by-links-both-ways.md).

**Cost.** One more exchange in a round that closes such a predicate. If a large component is not merged after all, the run takes more rounds: those before its pairs, and those after.
The wait [has a limit](clique-wait-takes-many-rounds.md).
