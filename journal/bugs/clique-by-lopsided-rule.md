# A clique cost its square if its rule tested the key, or only one side

Found by the review of 0.4: `engine-clique-quadratic-by-guarded-key`. 3,000 records with one identifier stored 9 million pairs, because the rule also asked that the identifier start with "K".
A class on one side only, and a property chain for `owl:sameAs`, did the same.

**Cause.** A rule is run as a shared key only if it says exactly the same of both terms, and tests nothing else.

**Options.** Allowing tests on the key mends two of the four forms. The other two are not symmetric: one new first term linked to all second terms misses the other new first terms, so the shortcut would be incomplete.
But rules could already [wait behind a star](clique-by-long-key.md), which need not be complete. So every plain rule that equates two terms now has a star, if no atom has both. When its trial takes too much work, the star
merges each key's second terms, and the rule itself then finds one pair for each first term. The closure cannot depend on any of this, since the rule meets all triples afterwards.

A rule whose predicate comes from the schema is on trial only while some row makes that `owl:sameAs`. Otherwise every property chain of `owl-rl` would be joined twice.

**Left open.** A rule that lists the pairs under another predicate, which only then implies `owl:sameAs`, still stores them. An independent test of the fix found that, and three more forms, all [mended since](clique-by-any-rule.md).

**Tests.** `engine/tests/clique_costs.rs` counts derivations over two nights: 1 to 2 million for 2,000 members before, and under 100,000 now. `a_rule_that_equates_and_waits_misses_nothing` checks first runs, resumed ones and deletions.

**Cost.** Such a rule is joined twice in a round that brings it many triples, the first time only up to the limit.
