# A clique of 30,000 cost its square, and one of 33,000 did not

**Found by** a test of 0.6. Records share an inverse functional key and a company, and a user's rule makes them colleagues. The first run derived 900 million pairs.

**Cause.** Only above 32,000 triples is a functional predicate merged as it is loaded. Below that the rule fired in the same round as the key, and could not wait.

**Fix.** [Every rule that pairs terms is on trial](../every-pairing-rule-on-trial.md), as for [a deleted key](engine-deleting-one-key-costs-square-of-clique.md).

**Test.** `a_rule_that_has_nothing_to_do_with_equality_makes_no_pairs` in `engine/tests/clique_costs.rs`.
