# A proof under `owl-el` left out an axiom

**Shown by** `rules-el-proof-drops-axiom`.

**Cause.** An axiom was dropped if all the rules still gave the fact without it. A rule with `NOT` did so just because it was gone.

**Fix.** Only the lower layer is asked (`proof/axioms`).

**Test.** `a_rule_that_negates_an_axiom_does_not_make_it_needless`.
