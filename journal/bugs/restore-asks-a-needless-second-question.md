# A restore asked a needless second question

**Found by** the catalog's tests, once a refusal listed all open questions. If both sides of a fork changed the rules, it also said that the cluster would still lack a change of rules.

**Cause.** The first question left `take_back_rules` before the lost changes were settled, though either answer settles them.

**Fix.** They are settled in any case. A refused restore changes nothing, so that has no other effect.

**Test.** `after_restores_the_rules_are_those_that_were_set_last` in `crates/catalog/tests/lost.rs` had been made to check only the first question. It compares the whole refusal again.

**Cost.** None.
