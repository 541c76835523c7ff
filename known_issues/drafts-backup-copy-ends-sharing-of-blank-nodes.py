#!/usr/bin/env python3
"""If the latest release has been copied to a backup, one that waits in a draft changes the blank nodes of one that goes live meanwhile.

Expected (journal/bugs/drafts-replacement-renames-blank-nodes.md): the changes list no axiom that both releases have. The closure is right.
Cause: until its next release, nothing tells that graph from a staging graph (`has_releases` in ingest/src/labels.rs). CONTROL=1 makes no copy.
"""

from known_rig import CONTROL, ok
from rig import Cluster, check

cluster = Cluster(1, workers=1)
cluster.put("first?graph=x:g&replace=true", "<x:a> <x:release> <x:1> .\n")
cluster.run()
if not CONTROL:
    ok(cluster, "update", "COPY <x:g> TO <x:backup>")
    ok(cluster, "update", "DROP GRAPH <x:backup>")
cluster.put("third?graph=x:g&replace=true&draft=night", "<x:a> <x:p> _:axiom .\n<x:a> <x:release> <x:3> .\n")
cluster.put("second?graph=x:g&replace=true", "<x:a> <x:p> _:axiom .\n")
cluster.run()
cluster.json("POST", "/drafts/night/publish")
changes = cluster.raw("GET", "/versions/latest/changes").decode()
check("_:" not in changes, f"an axiom that both releases have is among the changes: {changes}")
