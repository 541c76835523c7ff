#!/usr/bin/env python3
"""A source replaces a value, old releases are folded, and a curator then deletes the old value, which is gone already.

Expected: the correction has the same state before and after a rebuild.
What happens: it is listed otherwise after the rebuild. The closure is right.
Cause: a fold notes the ages only of the values that edits then name.
"""

import json

from known_rig import ok
from rig import Cluster, check, file, scene, wait

cluster = Cluster(1, ["rdfs"], flags=["--keep-named", "1s"])
old, new = '<x:ann> <x:phone> "1" .\n', '<x:ann> <x:phone> "2" .\n'


def night(number, text):
    readings = "".join(f'<x:sensor> <x:read> "{number}-{i}" .\n' for i in range(7000))
    ok(cluster, "ingest", "--replace", "--graph", "x:lab", "--id", f"night-{number}", file("lab.nt", text + readings))
    ok(cluster, "run")


def state():
    return json.loads(ok(cluster, "corrections", "--json").stdout)["state"]


ok(cluster, "admin", "keep-versions", 2)
ok(cluster, "admin", "keep-changes", "0s")
for number in range(8):
    night(number, new if number else old)
scene(wait(lambda: cluster.command("batches", "night-1").returncode, 120, 1), "nothing was folded")
ok(cluster, "update", f"DELETE DATA {{ GRAPH <x:lab> {{ {old} }} }}")
before = state()
ok(cluster, "run", "--rebuild")
check(state() == before, f"a rebuild has turned a correction from {before} to {state()}")
