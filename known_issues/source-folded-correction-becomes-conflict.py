#!/usr/bin/env python3
"""A curator deletes one of two values, and the source then drops it too. Old releases are folded, and the closure is rebuilt.

Expected: the correction stays `agreed`.
What happens: it is a conflict with the other value, which the source has always had. So it is after a restore.
Likely cause: a value counts as new by the batch that supplied it, and a fold puts all older rows into a later batch.
"""

import json

from known_rig import ok
from rig import Cluster, check, file, scene, wait

cluster = Cluster(1, ["rdfs"], flags=["--keep-named", "1s"])
kept, dropped = '<x:ann> <x:phone> "2" .\n', '<x:ann> <x:phone> "1" .\n'


def night(number, text):
    readings = "".join(f'<x:sensor> <x:read> "{number}-{i}" .\n' for i in range(7000))
    ok(cluster, "ingest", "--replace", "--graph", "x:lab", "--id", f"night-{number}", file("lab.nt", text + readings))
    ok(cluster, "run")


def state():
    return json.loads(ok(cluster, "corrections", "--json").stdout)["state"]


ok(cluster, "admin", "keep-versions", 2)
ok(cluster, "admin", "keep-changes", "0s")
night(0, kept + dropped)
ok(cluster, "update", f"DELETE DATA {{ GRAPH <x:lab> {{ {dropped} }} }}")
for number in range(1, 8):
    night(number, kept)
scene(state() == "agreed", "the correction was not agreed")
scene(wait(lambda: cluster.command("batches", "night-1").returncode, 120, 1), "nothing was folded")
ok(cluster, "run", "--rebuild")
check(state() == "agreed", f"after a fold and a rebuild the correction is listed as {state()}")
