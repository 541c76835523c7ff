#!/usr/bin/env python3
"""A job replaces a graph, and adds a file with an `--id`. If it is repeated, it takes that file out, and then fails.

Expected: the job is safe to repeat.
Cause: the replacement takes the place of the files that were added before, and an id takes effect only once. See journal/repeating-a-file.md.
"""

from known_rig import ok
from rig import Cluster, check, file

cluster = Cluster(1, workers=1)
for _ in range(2):
    ok(cluster, "ingest", "--graph", "x:lab", "--replace", file("one.nt", "<x:ann> <x:gave> <x:sample> .\n"))
    cluster.command("ingest", "--graph", "x:lab", "--id", "lab-0108", file("two.nt", "<x:ben> <x:gave> <x:blood> .\n"))
    ok(cluster, "run")
check(cluster.select("ASK { <x:ben> ?p ?o }"), "the added file is gone")
