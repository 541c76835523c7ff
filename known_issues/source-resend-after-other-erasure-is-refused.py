#!/usr/bin/env python3
"""A release has lost rows to the filter, and then every copy of its chunks. Meanwhile a person in it has been unblocked.

Promised: sending a lost batch again refills it.
Instead: the resend gets 410. A backup still refills it.
Cause: the record has one hash of the rows that were left out, and the present filter leaves out others.
With CONTROL=1 the filter stays as it is.
"""

from known_rig import CONTROL, lose_chunks, ok
from rig import Cluster, check, file

cluster = Cluster(1, workers=1)
rows = file("lab.nt", '<x:ada> <x:age> "2" .\n<x:ben> <x:says> "soon-lost" .\n')
release = ["ingest", "--replace", "--graph", "x:lab", "--id", "night", rows]
ok(cluster, "admin", "block", "<x:ada>")
ok(cluster, *release)
ok(cluster, "run")
if not CONTROL:
    ok(cluster, "admin", "block", "--undo", "<x:ada>")
lose_chunks(cluster)
done = cluster.command(*release)
check(done.returncode == 0, done.stderr.strip())
