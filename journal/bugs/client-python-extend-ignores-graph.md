# `extend` ignored `graph=` for a `ConjunctiveGraph`

**How it showed.** `client-python-extend-ignores-graph`: its plain triples went into a graph named by a blank node.

**Cause.** rdflib makes up that name, and writes it in N-Quads.

**Fix.** The name is left out.

**Test.** `test_a_conjunctive_graph_has_an_unnamed_one`.

**Cost.** None.
