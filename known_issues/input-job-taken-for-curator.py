#!/usr/bin/env python3
"""A job replaces a graph by one file and adds a second. Once a curator has edited the graph, the earlier second file stays beside the new one.

Expected: the edit stays, and what the source has retracted goes.
Instead: the unchanged replacement is passed over, with a line that names `--again`.
Cause: a replacement takes back the edit and the added file, or neither. See journal/repeating-a-file.md.
"""

from known_rig import ok
from rig import Cluster, check, file

cluster = Cluster(1, workers=1)
for consent in "given", "revoked":
    ingest = ["ingest", "--draft", "night", "--graph", "x:lab"]
    ok(cluster, *ingest, "--replace", file("one.nt", "<x:ann> <x:gave> <x:sample> .\n"))
    ok(cluster, *ingest, file("two.nt", f"<x:ann> <x:consent> <x:{consent}> .\n"))
    ok(cluster, "draft", "publish", "night")
    ok(cluster, "update", "INSERT DATA { GRAPH <x:lab> { <x:sample> <x:is> <x:thawed> } }")
check(not cluster.select("ASK { ?s ?p <x:given> }"), "the earlier second file is still published")
