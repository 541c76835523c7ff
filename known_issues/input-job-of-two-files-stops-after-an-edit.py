#!/usr/bin/env python3
"""A job replaces a graph by one file and adds a second. Once a curator has edited the graph, the unchanged replacement is refused.

Expected: the edit stays, and the earlier second file goes.
Cause: a replacement takes back the edit and the added file, or neither. See journal/repeating-a-file.md.
"""

from known_rig import ok
from rig import Cluster, check, file

cluster = Cluster(1, workers=1)
replace = ["ingest", "--graph", "x:lab", "--replace", file("one.nt", "<x:ann> <x:gave> <x:sample> .\n")]
ok(cluster, *replace)
ok(cluster, "ingest", "--graph", "x:lab", file("two.nt", "<x:ann> <x:consent> <x:given> .\n"))
ok(cluster, "update", "INSERT DATA { GRAPH <x:lab> { <x:sample> <x:is> <x:thawed> } }")
done = cluster.command(*replace)
check(done.returncode == 0, done.stderr)
