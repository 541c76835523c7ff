#!/usr/bin/env python3
"""If one file of a release has no bytes, as after a failed download, the release is saved without its rows.

Expected: it is refused without --force, as an empty pipe and an empty compressed file are.
Cause: an empty file is valid N-Triples, and the check for a failed download counts only the whole release.
"""

from rig import Cluster, check, file, scene

cluster = Cluster(1, workers=1)
samples = file("samples.nt", "<x:sample> <x:donor> <x:ann> .\n")
refusals = file("refusals.nt", "<x:ann> <x:refuses> <x:research> .\n")
job = "ingest", "--replace", "--graph", "x:lab", samples, refusals
scene(cluster.command(*job).returncode == 0, "the first release was refused")
refusals.write_bytes(b"")
done = cluster.command(*job)
cluster.run()
check(cluster.select("ASK { <x:ann> <x:refuses> ?use }"), f"the empty file's rows are gone, status {done.returncode}")
