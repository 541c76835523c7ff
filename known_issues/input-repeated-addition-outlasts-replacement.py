#!/usr/bin/env python3
"""Repeating an addition, and then the replacement that superseded it, leaves the added triples in the graph.

Promised: repeating uploads in their order does no harm.
Instead: the addition is applied anew, and the replacement is passed over, with a line that names `--again`.
Cause: the records are those of a curator who adds a file again after a release. See journal/repeating-a-file.md.
"""

from rig import Cluster, check, file, scene

cluster = Cluster(1, workers=1)
steps = [[file("old.nt", "<x:old> <x:p> <x:o> .\n")], [file("new.nt", "<x:new> <x:p> <x:o> .\n"), "--replace"]]
for step in steps * 2:
    done = cluster.command("ingest", "--graph", "x:g", *step)
    scene(done.returncode == 0, done.stderr[-300:])
cluster.run()
check(not cluster.select("ASK { <x:old> ?p ?o }"), "the superseded file is back after both commands were repeated")
