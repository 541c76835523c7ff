#!/usr/bin/env python3
"""A dump still has a blocked person, with 300,000 results that are blank nodes.

Expected: it passes without them, as it would if they had IRIs that are blocked.
What happens: a node of 512 MiB refuses it.
Cause: blank nodes have no lasting names, so each night one node judges them all in memory. With CONTROL=1 there are 1,000.
"""

from known_rig import CONTROL, ok
from rig import Cluster, check, file

RESULTS = 1000 if CONTROL else 300_000
cluster = Cluster(1, ["rdfs"], workers=1, env={"TESSERA_MEMORY": "512MiB"})
ok(cluster, "admin", "owns", "<x:result>")
ok(cluster, "admin", "block", "<x:ben>")
rows = "".join(f"<x:ben> <x:result> _:r{it} .\n" for it in range(RESULTS)) + '<x:ann> <x:age> "8" .\n'
sent = cluster.command("ingest", "--replace", "--graph", "x:lab", file("dump.nt", rows))
check(sent.returncode == 0, sent.stderr.strip()[-200:])
