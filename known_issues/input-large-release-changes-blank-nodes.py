#!/usr/bin/env python3
"""If a replacement's blank nodes do not fit in memory, the changes list all of its triples that have one.

Expected: only the structures that differ. The closure is right, and the node logs a warning.
Cause: both releases' triples with blank nodes are matched in memory. See journal/keeping-blank-nodes.md.
"""

from rig import Cluster, check

cluster = Cluster(1, workers=1, env={"TESSERA_MEMORY": "256MiB"})
release = "".join(f"<x:s{n}> <x:p> _:b{n} .\n" for n in range(400_000))
nodes = []
for batch in "first", "second":
    cluster.put(f"{batch}?graph=x:g&replace=true&again=true", release)
    cluster.run()
    nodes.append(cluster.select("SELECT * { <x:s1> <x:p> ?node }"))
check(nodes[0] == nodes[1], "the same release of 400,000 triples has other blank nodes on a node of 256 MiB")
