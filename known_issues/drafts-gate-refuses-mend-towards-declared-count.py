#!/usr/bin/env python3
"""A draft that brings a count nearer to the one number that the data declares is refused.

Expected: it is published. shapes.md: a violation is new when its number moves away from the limit.
Cause: add_limits understands `!=` only against a literal (query/src/sparql/prebound/amounts.rs). CONTROL=1 writes the number into the query.
"""

from known_rig import CONTROL
from rig import Cluster, check, scene

cluster = Cluster(1, workers=1)
test = "COUNT(?d) != " + ("6" if CONTROL else "?size")
query = f"SELECT $this (COUNT(?d) AS ?n) {{ $this <x:donor> ?d ; <x:size> ?size }} GROUP BY $this ?size HAVING ({test})"
shape = f'<x:S> sh:targetNode <x:pool> ; sh:sparql [ sh:select "{query}" ] .'
cluster.raw("PUT", "/admin/shapes", f"PREFIX sh: <http://www.w3.org/ns/shacl#> {shape}")
scene(cluster.update("INSERT DATA { <x:pool> <x:size> 6 ; <x:donor> 1, 2, 3 }")[0] == 200, "there is no data")
scene(cluster.update("INSERT DATA { <x:pool> <x:donor> 4 }", draft="mend")[0] == 200, "there is no draft")
status, _, said = cluster.call("POST", "/drafts/mend/publish")
scene(status in (200, 409), said)
check(status == 200, f"the draft is refused: {said}")
