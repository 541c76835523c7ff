#!/usr/bin/env python3
"""Unchanged blank nodes get new labels when a dataset's graph is replaced, and by a MOVE from another staging graph than last time.

Expected: they keep them, as in 0.4. The closure is right.
Cause: to keep them could join the nodes of two files. See journal/keeping-blank-nodes.md.
"""

from known_rig import ok
from rig import Cluster, check

cluster = Cluster(1, workers=1)
ok(cluster, "dataset", "create", "part", "--graphs", "x:replaced")
seen = []
for day in 1, 2:
    cluster.put(f"a{day}?graph=x:replaced&replace=true", "<x:a> <x:p> _:b .\n")
    cluster.put(f"b{day}?graph=x:staging{day}", "<x:a> <x:p> _:b .\n")
    ok(cluster, "update", f"MOVE <x:staging{day}> TO <x:moved>")
    seen.append(cluster.select("SELECT ?g ?node { GRAPH ?g { <x:a> <x:p> ?node } }"))
changed = [row["g"] for row in seen[1] if row not in seen[0]]
check(not changed, f"the same release has other blank nodes in {changed}")
