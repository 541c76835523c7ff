# A client's name for the default graph was dropped beside another graph

Found by an independent test of the clients: `query-default-graph-uri-drops-default-graph`. An update with both in `using-graph-uri` read only the other graph, and deleted what it should have kept.

`Dataset::add` passed over Jena's and rdflib's names, which is right only if they stand alone. They are now kept, and mean the unnamed graph as in `FROM`, unless no other graph is named.

Test: `a_name_for_the_default_graph_counts_beside_another_graph`.
