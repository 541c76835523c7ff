#!/usr/bin/env python3
"""A DISTINCT that is some ten times larger than a query's memory gets 422, though a smaller one goes through the disk.

Promised (docs/reference/sparql.md): groups, DISTINCT, sorts and hash joins may be larger than the memory.
Instead: the node that took the query holds an index of every run that was spilled, and those are never merged.
Meanwhile: give the nodes more memory.
"""

from rig import Cluster, check, scene

SIZE = 4500
cluster = Cluster(1, env={"TESSERA_MEMORY": "512MiB"}, workers=1)
cluster.put("pairs", "".join(f"<x:s{n}> <x:p> <x:o{n}> .\n" for n in range(SIZE)))
cluster.run()
query = "SELECT (COUNT(*) AS ?n) { SELECT DISTINCT * { ?a <x:p> ?b . ?c <x:p> ?d } }"
headers = {"Content-Type": "application/sparql-query"}
status, _, body = cluster.call("POST", "/sparql?timeout=390", query, timeout=395, headers=headers)
scene(status == 200 or b"memory" in body, f"the query got {status} {body[:200]}")
check(f'"{SIZE * SIZE}"'.encode() in body, f"a count of {SIZE * SIZE} distinct rows got {status} {body[-100:]}")
