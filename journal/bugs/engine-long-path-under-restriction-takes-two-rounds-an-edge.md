# A long path under a restriction took two rounds for each edge

**Found by** a review of 0.6. With `:Recalled rdfs:subClassOf [ owl:onProperty :next ; owl:allValuesFrom :Recalled ]`, a path of 50,000 edges took 100,000 rounds, in which nothing else was published.

**Cause.** Workers did not run ahead through linear chains, and the rule for superclasses is one.

**Fix.** [They do now](../running-ahead.md#through-chains-and-along-many-paths-07), and also through intersections and under several restrictions.

**Tests.** `engine/tests/joins/ahead.rs` counts the rounds. `no_chain_loses_its_start` holds random histories against the reference.
