# Contradictions among literals

Two years of birth on a functional property passed `--fail-on-contradiction`, and nothing said that they had not been looked at.

## Why not `math:notEqualTo`
It is SPARQL's `!=`, and I expected it to do. It has an error for two `xsd:gYear`s, the very case. It calls `1` and `1e0` equal, which OWL does not, and fails on integers
beyond 64 bits. So there are three tests of our own, on OWL's value spaces. Each holds only when it is certain: a literal of an unknown datatype differs from nothing.
One departure from OWL 2: it calls one instant in two time zones, and `0e0` and `-0e0`, equal but not identical, and so a contradiction. We do not report those.

With the tests, the set is an ordinary rule file. So nights, deletions, proofs, `verify`, the reference reasoner and Python needed no change.

## A datatype's name is a literal
A test is made between literals, since under equality a variable holds only some member of its clique. So the file has a table from each datatype to its name.
The price is that the values under a range all visit the owner of that name, which is one worker. A rule for each datatype, with the name as a constant, would spread that, at 43
rules for each of three kinds of axiom. This has not been measured on a cluster.

## Listing it as ignored
`owl-el` lists its gaps by rules labelled `ignored`. Here those would have had to go into `owl-horst`, and to read every triple of a functional property in each run.
Instead the report reads the axioms, and four triples of each property that they name. It can miss a property that has both IRIs and literals as values, which OWL forbids.
