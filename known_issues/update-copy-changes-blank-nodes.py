#!/usr/bin/env python3
"""After COPY from a staging graph, or MOVE within a dataset, the changes list axioms that did not change.

Expected: only the structures of blank nodes that differ, as after a replacement or an ordinary MOVE.
The closure is right. Cause: SPARQL has a copy share the blank nodes of its source. And an update in a dataset cannot
see whether other graphs speak of the target's nodes. See journal/keeping-blank-nodes.md.
"""

from rig import Cluster, check, scene

cluster = Cluster(1, workers=1)
scene(cluster.command("dataset", "create", "part", "--graphs", "x:*").returncode == 0, "there is no dataset")
changed = []
for verb, path in ("COPY", "/sparql"), ("MOVE", "/datasets/part/sparql"):
    for graph in "live", "staging":
        cluster.put(f"{verb}-{graph}?graph=x:{verb}-{graph}", "<x:a> <x:p> _:b .\n_:b <x:q> <x:c> .\n")
    cluster.run()
    query = f"SELECT * FROM <x:{verb}-live> {{ ?s ?p ?o }} ORDER BY ?p"
    before = cluster.select(query)
    update = f"{verb} <x:{verb}-staging> TO <x:{verb}-live>"
    cluster.raw("POST", path, update, headers={"Content-Type": "application/sparql-update"})
    if cluster.select(query) != before:
        changed.append(f"{verb} at {path}")
check(not changed, f"the same release has other blank nodes after {', and after '.join(changed)}")
