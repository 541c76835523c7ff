#!/usr/bin/env python3
"""Standing shapes that join a label's tag with the data stop every draft, once any value of that predicate has a capital.

Promised: the shapes apply to every version, and 0.6 checked these rightly.
What happens: one record has the language "en-GB", so `draft publish` of sound German data gets 400.
Cause: a join compares terms exactly, so query/sparql/compile/tags.rs refuses it beside capitals. CONTROL=1 has "en-gb".
"""

from known_rig import CONTROL, ok
from rig import Cluster, check, file

SHAPES = """@prefix sh: <http://www.w3.org/ns/shacl#> .
<x:S> sh:targetSubjectsOf <x:title> ; sh:sparql [ sh:select '''SELECT $this WHERE {
    $this <x:title> ?label BIND(LANG(?label) AS ?code) FILTER NOT EXISTS { $this <x:language> ?code } }''' ] ."""


def record(name, code):
    return file(f"{name}.nt", f'<x:{name}> <x:title> "Rain"@{code} .\n<x:{name}> <x:language> "{code}" .\n')


cluster = Cluster(1, ["rdfs"])
ok(cluster, "admin", "shapes", file("shapes.ttl", SHAPES))
ok(cluster, "ingest", record("monday", "en-gb" if CONTROL else "en-GB"))
ok(cluster, "run")
ok(cluster, "ingest", "--draft", "night", record("tuesday", "de"))
published = cluster.command("draft", "publish", "night", "--patience", 10)
check(published.returncode == 0, f"sound data is not published: {published.stderr.strip()[-300:]}")
