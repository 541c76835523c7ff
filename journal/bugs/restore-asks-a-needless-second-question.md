# A restore asks a needless second question (not mended)

**Found by** the catalog's tests, once a refusal listed all open questions. If both sides of a fork changed the rules, it also says that the cluster would still lack a change of rules. Either answer to the first question settles that too.

Two tests in `crates/catalog/tests/lost.rs` expected a single question. One now checks each question. `after_restores_the_rules_are_those_that_were_set_last` checks only the first, and should check the whole refusal again when this is mended.
