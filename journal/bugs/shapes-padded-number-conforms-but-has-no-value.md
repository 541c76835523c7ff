# A padded number conformed, but had no value

**Found by** the review of 0.4.

**How it showed.** `shapes-padded-number-conforms-but-has-no-value`: `" 5 "^^xsd:integer` passed `sh:datatype`, and `SUM` over it was unbound.

**Cause.** `sh:datatype` used the test of the rules, which trims as XML Schema does. Expressions follow RDF, which does not.

**Fix.** `sh:datatype` fails for it. To trim everywhere would change the answers of queries and rules, away from the standard.

**Test.** `each_constraint_counts_as_its_author_meant_it` in `shacl/tests/suite/examples.rs`.
