"""Arguments: the endpoint, then a SELECT, an ASK and a CONSTRUCT."""

import sys

from rdflib import Graph, URIRef
from rdflib.plugins.stores.sparqlstore import SPARQLStore

endpoint, select, ask, construct = sys.argv[1:]
store = SPARQLStore(endpoint)

# A graph over the store turns its own methods into queries.
graph = Graph(store, identifier=URIRef("urn:x-rdflib:default"))
assert len(graph) == 4 and len(list(graph.predicate_objects(URIRef("http://e/tp53")))) == 3

print(next(iter(graph.query(select))).name)
print(str(graph.query(ask).askAnswer).lower())
print(len(graph.query(construct).graph))
