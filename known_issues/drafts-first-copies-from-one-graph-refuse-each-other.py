#!/usr/bin/env python3
"""Two jobs each load an ontology into one new staging graph, in drafts of their own, and COPY it to their own graphs. The second draft gets 409.

Expected (drafts.md): both are published. Neither has kept a node of any live release; the files merely have one axiom in common.
Cause: the second replacement borrows the blank nodes of the first draft (drafted_for), whose COPY then puts them into another graph.
Nothing on record shows yet that the graph is for staging. CONTROL=1 gives each a staging graph of its own.
"""

from known_rig import CONTROL, ok
from rig import Cluster, check, file

cluster = Cluster(1, workers=1)
staging = {name: f"x:staging{name if CONTROL else ''}" for name in ("drugs", "genes")}
for name, graph in staging.items():
    release = file(
        f"{name}.ttl", f"<x:{name}> a <x:Release> . <x:Sample> <x:subClassOf> [ <x:onProperty> <x:donor> ] .\n"
    )
    ok(cluster, "ingest", "--draft", name, "--graph", graph, "--replace", release)
for name, graph in staging.items():
    ok(cluster, "update", "--draft", name, f"COPY <{graph}> TO <x:{name}>")
ok(cluster, "draft", "publish", "drugs")
done = cluster.command("draft", "publish", "genes")
check(done.returncode == 0, done.stderr.strip())
