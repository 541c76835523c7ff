# `GRAPH` did not see the unnamed graph by its name

**How it showed.** `input-rdflib-default-graph-not-deleted`: rdflib's `DELETE WHERE` on the default graph answered 200 and deleted nothing.

**Cause.** rdflib wraps each block in `GRAPH <urn:x-rdflib:default>`. That meant the unnamed graph in a template, and no graph in a pattern.

**Fix.** `GRAPH` with one of those names matches in the unnamed graph, in queries too, unless the dataset's named graphs leave it out. A variable still never stands for it.

**Test.** `graph_sees_the_unnamed_graph_by_its_names` in `cli/tests/sparql/moves.rs`.

**Cost.** The plans that nodes send each other have two more fields.
