#!/usr/bin/env python3
"""A draft has a release, and the same rows are then saved live under another id.

Promised: a draft conflicts only if the live head differs from its own.
Instead: the publication gets 409, "the live release has changed". Nothing is lost.
Cause: each release is hashed under a key of its own, so two records do not tell that their differences are the same.
"""

from known_rig import ok
from rig import Cluster, check, file

cluster = Cluster(1, workers=1)
release = ["ingest", "--replace", "--graph", "x:lab"]
monday, tuesday = file("monday.nt", "<x:ann> <x:is> <x:here> .\n"), file("tuesday.nt", "<x:ben> <x:is> <x:here> .\n")
ok(cluster, *release, monday)
ok(cluster, "run")
ok(cluster, *release, "--id", "drafted", "--draft", "night", tuesday)
ok(cluster, *release, "--id", "live", tuesday)
done = cluster.command("draft", "publish", "night")
check(done.returncode == 0, done.stderr.strip())
