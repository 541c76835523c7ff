"""Adds a triple, and asks for an inferred fact. See docs/guides/clients.md."""

import os

from rdflib import RDF, Graph, Namespace
from rdflib.graph import DATASET_DEFAULT_GRAPH_ID
from rdflib.plugins.stores.sparqlstore import SPARQLUpdateStore

EX = Namespace("http://example.org/")
endpoint, token = os.environ["TESSERA_URL"] + "/sparql", os.environ["TESSERA_TOKEN"]
store = SPARQLUpdateStore(endpoint, endpoint, auth=("anybody", token))
Graph(store, EX.drugs).add((EX.gefitinib, EX.inhibits, EX.egfr))
closure = Graph(store, DATASET_DEFAULT_GRAPH_ID)
for drug in closure.subjects(RDF.type, EX.Drug):
    print("rdflib finds", drug)
