#!/usr/bin/env python3
"""A draft that only lessens an old violation is refused, if the shape's query selects a count that has limits on both sides.

Expected: it is published, as it is under sh:minCount and sh:maxCount.
Cause: the gate does not find out which of the limits a solution is beyond (query/src/sparql/prebound/amounts.rs).
"""

from rig import Cluster, check, scene

cluster = Cluster(1, workers=1)
query = "SELECT $this (COUNT(?d) AS ?n) { $this <x:donor> ?d } GROUP BY $this HAVING (COUNT(?d) > 1 || COUNT(?d) < 1)"
shape = f'<x:S> sh:targetNode <x:tube> ; sh:sparql [ sh:select "{query}" ] .'
cluster.raw("PUT", "/admin/shapes", f"PREFIX sh: <http://www.w3.org/ns/shacl#> {shape}")
scene(cluster.update("INSERT DATA { <x:tube> <x:donor> 1, 2, 3 }")[0] == 200, "there is no data")
scene(cluster.update("DELETE DATA { <x:tube> <x:donor> 3 }", draft="mend")[0] == 200, "there is no draft")
status, _, said = cluster.call("POST", "/drafts/mend/publish")
check(status == 200, f"the draft is refused: {said}")
