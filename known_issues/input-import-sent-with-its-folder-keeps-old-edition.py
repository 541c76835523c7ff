#!/usr/bin/env python3
"""Once a release names an import's file too, as its folder does, the import's old edition stays for good beside the new one.

Promised: P240, an ontology's imports are parts of its release, and each fills the graph of its own IRI; P233, a folder stands for its files.
Happens: `ingest --replace onto/onto.ttl` fills <x:upper>. The job then sends `onto/` (or `onto/*.ttl`). The import's file is now among the inputs,
so its new edition goes into the importer's graph, and <x:upper> is neither replaced nor emptied. An axiom that the publisher has taken out goes on
giving facts, night after night. The command says "another graph, or a draft, imports <x:upper>", which is not so, and exits with 0.
Cause: rdf/src/imports.rs leaves out an import that an input supplies, so the command asks to empty its graph. The cluster refuses
(read/batches/importers.rs), since the release itself has the `owl:imports`, without seeing that the release holds that ontology too.
"""

from clients_rig import IMPORTS, TUBE, UPPER, catalog, holds
from known_rig import CONTROL, ok
from rig import Cluster, check, file, scene

WRONG = "<x:Plasma> <http://www.w3.org/2000/01/rdf-schema#subClassOf> <x:Waste> ."
HEADER = "<x:upper> a <http://www.w3.org/2002/07/owl#Ontology> . "
cluster = Cluster(1, rules=["rdfs"])
catalog({"x:upper": "imports/upper.ttl"}, "onto")
file("onto/imports/upper.ttl", HEADER + UPPER + WRONG)
main = file("onto/onto.ttl", f"<x:onto> {IMPORTS} <x:upper> . {TUBE}")
ok(cluster, "ingest", main, "--replace", "--graph", "x:onto")
cluster.run()
scene(holds(cluster, "<x:tube> a <x:Waste>"), "the import was not loaded")
file("onto/imports/upper.ttl", HEADER + UPPER)
done = ok(cluster, "ingest", main if CONTROL else main.parent, "--replace", "--graph", "x:onto")
cluster.run()
check(
    not holds(cluster, "<x:tube> a <x:Waste>"),
    f"no file has the axiom any more, but the tube is still Waste. ingest said: {done.stderr.strip()}",
)
