#!/usr/bin/env python3
"""`extend` ignores `graph=` for the triples that a ConjunctiveGraph has in no named graph."""
import os, sys

if python := os.environ.pop("TESSERA_PYTHON", None):
    os.execv(python, [python, *sys.argv])
from rig import *
import rdflib
import tessera as package

cluster, data = Cluster(1), rdflib.ConjunctiveGraph()
data.add(tuple(rdflib.URIRef(f"urn:x:{name}") for name in "spo"))
package.connect(cluster.url()).extend(data, graph="urn:x:wanted")
graphs = cluster.select("SELECT ?g { GRAPH ?g { ?s ?p ?o } }")
check(graphs == [{"g": "urn:x:wanted"}], f"the triple is in {graphs}")
