#!/usr/bin/env python3
"""An ontology's catalog may name an RDF Patch as an import. `ingest` applies it, so a downloaded ontology deletes and rewrites other graphs.

Promised: P184, input reaches nothing outside itself, and a downloaded ontology is not trusted; "Each import is a batch of its own, in the
graph of `--graph`" (loading.md); P241, an import never overwrites your triples.
Happens: `tessera ingest vendor/onto.ttl --graph x:vendor` finds `<uri name="x:upper" uri="upper.rdfp"/>` in the vendor's catalog, and saves
that patch with the operator's rights. Its rows turn a patient's consent in <x:patients> from "no" to "yes". The exit status is 0.
An import in N-Quads or TriG adds to any graph in the same way. `reason` and `--replace` refuse such files.
Cause: rdf/src/imports.rs takes a file of any format (Header::of even has a case for patches), and cli/commands/ingest/mod.rs looks for patches
only among the files that were named. Without --replace nothing keeps an import's rows in the graph of --graph.
"""

from clients_rig import IMPORTS, UPPER, catalog
from known_rig import CONTROL, ok
from rig import Cluster, check, file

cluster = Cluster(1, rules=["rdfs"])
ok(cluster, "ingest", file("patients.nt", '<x:ann> <x:consent> "no" .\n'), "--graph", "x:patients")
catalog({"x:upper": "upper.ttl" if CONTROL else "upper.rdfp"}, "vendor")
file("vendor/upper.ttl", UPPER)
file("vendor/upper.rdfp", 'D <x:ann> <x:consent> "no" <x:patients> .\nA <x:ann> <x:consent> "yes" <x:patients> .\n')
done = cluster.command("ingest", file("vendor/onto.ttl", f"<x:onto> {IMPORTS} <x:upper> ."), "--graph", "x:vendor")
cluster.run()
consent = [row["o"] for row in cluster.select("SELECT ?o { GRAPH <x:patients> { <x:ann> <x:consent> ?o } }")]
check(
    consent == ["no"],
    f"ingesting an ontology into <x:vendor> exited with {done.returncode}, and the consent in <x:patients> is now {consent}",
)
