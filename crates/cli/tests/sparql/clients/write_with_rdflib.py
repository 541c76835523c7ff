"""Arguments: the endpoint and the graph store. Prints what it reads back after each step."""

import sys

from rdflib import RDF, RDFS, Graph, Literal, Namespace
from rdflib.graph import DATASET_DEFAULT_GRAPH_ID
from rdflib.plugins.stores.sparqlstore import SPARQLUpdateStore

E = Namespace("http://e/")
store = SPARQLUpdateStore(sys.argv[1], sys.argv[1])
default, genes = Graph(store, identifier=DATASET_DEFAULT_GRAPH_ID), Graph(store, identifier=E.genes)

default.add((E.Gene, RDFS.subClassOf, E.Locus))
genes += [(E.tp53, RDF.type, E.Gene), (E.hla, RDF.type, E.Gene), (E.tp53, E.name, Literal("p35"))]
assert list(store.contexts()) == [E.genes]
print(len(genes))

genes.set((E.tp53, E.name, Literal('p53 "é"\n')))
genes.update("DELETE WHERE { <http://e/hla> ?p ?o }")
print(genes.value(E.tp53, E.name).strip())
print(len(list(default.subjects(RDF.type, E.Locus))))

store.remove_graph(genes)
print(len(list(default.subjects(RDF.type, E.Locus))))

# A transaction is one request, and each `set` in it reads what the one before has written.
store.autocommit = False
for name in ["first", "second", "third"]:
    genes.set((E.brca1, E.name, Literal(name)))
store.commit()
assert list(genes.objects(E.brca1, E.name)) == [Literal("third")]
store.remove_graph(genes)
store.commit()
