#!/usr/bin/env python3
"""Under `--infer`, an IRI that a shape's query binds to a variable is replaced by its canonical name, even if only its text is used.

Promised (shapes.md): the gate lets no new violation through.
Cause: `in_names_of_data` tells a name from a text by where the IRI stands, and does not follow variables.
With CONTROL=1 the link is no sameAs.
"""

from known_rig import CONTROL, ok
from rig import Cluster, check, file

SHAPES = """PREFIX sh: <http://www.w3.org/ns/shacl#>
<x:S> sh:targetClass <x:Sample> ; sh:sparql [ sh:select '''SELECT $this {
  BIND(<https://old.example/> AS ?forbidden) $this <x:code> ?code FILTER(STRSTARTS(STR(?code), STR(?forbidden))) }''' ] .
"""
link = "rdfs:seeAlso" if CONTROL else "owl:sameAs"
cluster = Cluster(1, workers=1)
ok(cluster, "admin", "shapes", "--infer", file("shapes.ttl", SHAPES))
ok(cluster, "update", f"INSERT DATA {{ <https://old.example/> {link} <http://old.example/> . <x:s> a <x:Sample> }}")
ok(cluster, "update", "--draft", "d", "INSERT DATA { <x:s> <x:code> <https://old.example/17> }")
check(cluster.command("draft", "publish", "d").returncode != 0, "a code of the forbidden namespace was published")
