# Deleting one key cost the square of its clique

**Found by** a test of 0.6. 20,000 records share an `owl:hasKey` and a company, and a property chain makes them colleagues. The night that deleted one record's key derived 400 million pairs, to merge them into one again.

**Cause.** The clique is dissolved, since only a rule joins its members, and their triples come back under their own names. The chain then fired in the same round as the key. It could not wait, since its pairs have nothing to do with equality.

**Fix.** [Every rule that pairs terms is on trial](../every-pairing-rule-on-trial.md). The clique is still dissolved and merged again, so such a night costs its members.

**Test.** `a_dissolved_clique_is_not_paired_before_it_is_merged_again` in `engine/tests/deletion_costs.rs`, also with a key that a subproperty derives. The random histories of `conformance/tests/graphs/waiting.rs` now have all such rules wait.
