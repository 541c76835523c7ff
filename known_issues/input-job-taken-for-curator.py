#!/usr/bin/env python3
"""A job without a token replaces a graph by one file, and adds a second in a later version. The earlier second file stays beside the new one.

Expected: what the source has retracted goes.
Instead: the unchanged replacement is passed over, with a line that names `--again`.
Cause: a curator who adds a file sends the same requests. See journal/repeating-a-file.md.
"""

from known_rig import ok
from rig import Cluster, check, file

cluster = Cluster(1, workers=1)
for consent in "given", "revoked":
    ingest = ["ingest", "--graph", "x:lab"]
    ok(cluster, *ingest, "--replace", file("one.nt", "<x:ann> <x:gave> <x:sample> .\n"))
    ok(cluster, "run")
    ok(cluster, *ingest, file("two.nt", f"<x:ann> <x:consent> <x:{consent}> .\n"))
    ok(cluster, "run")
check(not cluster.select("ASK { ?s ?p <x:given> }"), "the earlier second file is still published")
