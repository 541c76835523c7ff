#!/usr/bin/env python3
"""If all nodes restart between two senders of a release, both end with status 0, and nothing is saved or listed.

Expected: a sender fails, or `tessera sources` shows the release that waits.
Cause: the nodes know of a part only in their memory, so a part that was lost looks like one that is late.
CONTROL=1 restarts nothing.
"""

from known_rig import CONTROL, ok
from rig import Cluster, check, file

cluster = Cluster(1, workers=1)
release = ["ingest", "--replace", "--graph", "x:bank", "--release", "night", "--part"]
ok(cluster, *release, "0/2", file("0.ttl", "<x:a> <x:is> 0 ."))
if not CONTROL:
    cluster.kill(0)
    cluster.start(0)
    cluster.healthy()
last = cluster.command(*release, "1/2", file("1.ttl", "<x:b> <x:is> 1 ."))
check(last.returncode or "night" in cluster.command("sources").stdout, "the release is neither saved nor listed")
