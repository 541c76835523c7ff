#!/usr/bin/env python3
"""A job without tokens that drops two graphs in one update, and loads them again, publishes them empty and exits 0.

Expected: the file is applied anew, or refused (loading.md: "somebody who is not known to be the job has dropped or cleared its graph").
Cause: is_drop knows only an empty replacement with the file's own --graph (cli/src/commands/ingest/repeat.rs). So it misses
DROP ALL and CLEAR NAMED too, and any DROP under a file of quads. CONTROL=1 drops one graph under a file of triples.
"""

from known_rig import CONTROL, ok
from rig import Cluster, check, file

cluster, lost = Cluster(1, workers=1), []
cases = [
    ("DROP GRAPH <G>; DROP SILENT GRAPH <x:other>", "nt"),
    ("DROP ALL", "nt"),
    ("CLEAR NAMED", "nt"),
    ("DROP GRAPH <G>", "nq"),
]
for n, (drop, kind) in enumerate([("DROP GRAPH <G>", "nt")] if CONTROL else cases):
    graph, triple = f"x:g{n}", f"<x:s{n}> <x:p> <x:o>"
    load = (
        [file(f"{n}.nt", f"{triple} .\n"), "--graph", graph]
        if kind == "nt"
        else [file(f"{n}.nq", f"{triple} <{graph}> .\n")]
    )
    ok(cluster, "ingest", *load)
    ok(cluster, "run")
    ok(cluster, "update", drop.replace("<G>", f"<{graph}>"))
    done = cluster.command("ingest", *load)
    ok(cluster, "run")
    if done.returncode == 0 and not cluster.select(f"ASK {{ {triple} }}"):
        lost.append(f"{drop} (.{kind})")
check(not lost, f"ingest exits 0 and the graph stays empty after: {lost}")
