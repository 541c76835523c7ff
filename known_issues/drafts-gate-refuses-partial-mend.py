#!/usr/bin/env python3
"""A draft that only lessens an old violation is refused, if the shape's query selects a count.

Expected: it is published, as it is under sh:maxCount.
Cause: every selected value is part of a result (shacl/src/report.rs), and the gate cannot tell which way is worse.
"""

from rig import Cluster, check, scene

cluster = Cluster(1, workers=1)
query = "SELECT $this (COUNT(?d) AS ?donors) { $this <x:donor> ?d } GROUP BY $this HAVING (COUNT(?d) > 1)"
shape = f'<x:S> sh:targetNode <x:tube> ; sh:sparql [ sh:select "{query}" ] .'
cluster.raw("PUT", "/admin/shapes", f"PREFIX sh: <http://www.w3.org/ns/shacl#> {shape}")
scene(cluster.update("INSERT DATA { <x:tube> <x:donor> 1, 2, 3 }")[0] == 200, "there is no data")
scene(cluster.update("DELETE DATA { <x:tube> <x:donor> 3 }", draft="mend")[0] == 200, "there is no draft")
status, _, said = cluster.call("POST", "/drafts/mend/publish")
check(status == 200, f"the draft is refused: {said}")
