#!/usr/bin/env python3
"""A draft deletes a triple that no graph has. A purge follows, and then a release brings that triple.

Promised: releases and edits never conflict with each other.
Instead: the publication gets 409, "has not seen some live changes". Nothing is lost.
Cause: the purge has left only a hash of the deletion, which cannot take the triple out of a release that is saved already.
With CONTROL=1 there is no purge.
"""

from known_rig import CONTROL, ok
from rig import Cluster, check, file

cluster = Cluster(1, workers=1)
release = ["ingest", "--replace", "--graph", "x:lab"]
ok(cluster, *release, file("monday.nt", "<x:ben> <x:is> <x:here> .\n"))
ok(cluster, "run")
ok(cluster, "update", "--draft", "fix", "DELETE DATA { GRAPH <x:lab> { <x:ann> <x:is> <x:here> } }")
if not CONTROL:
    ok(cluster, "admin", "purge")
ok(cluster, *release, file("tuesday.nt", "<x:ann> <x:is> <x:here> .\n"))
done = cluster.command("draft", "publish", "fix")
check(done.returncode == 0, done.stderr.strip())
