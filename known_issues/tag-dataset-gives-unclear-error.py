#!/usr/bin/env python3
"""The export of a dataset from a tag that has outlived a purge fails with an error that explains nothing.

Promised: such a tag has no datasets, so the command should say that the version is no longer kept.
Instead: it asks whether the server is a tessera node. Nothing is exported.
"""

from known_rig import ok
from rig import Cluster, check

c = Cluster(1, workers=1)
ok(c, "dataset", "create", "lab", "--graphs", "x:lab")
ok(c, "update", "INSERT DATA { GRAPH <x:lab> { <x:ann> <x:age> 7 . <x:ben> <x:age> 8 } }")
ok(c, "tag", "paper")
ok(c, "erase", "--yes", "<x:ann>")
done = c.command("export", "--dataset", "lab", "--version", "paper")
check("is that a tessera node" not in done.stderr, done.stderr.strip())
