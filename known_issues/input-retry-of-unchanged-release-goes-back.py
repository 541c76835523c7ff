#!/usr/bin/env python3
"""A release that was acknowledged as unchanged replaces a later one when its request is sent again.

Expected: the same id and content again change nothing, as for a release that had changes.
Cause: an unchanged release is answered with the head's id, and its own id is not recorded.
"""

from rig import Cluster, check, scene

cluster = Cluster(1, workers=1)
for night, value in ("monday", "old"), ("tuesday", "old"), ("wednesday", "new"), ("tuesday", "old"):
    status, _, _ = cluster.call(
        "PUT", f"/batches/{night}?graph=x:lab&replace=true", f'<x:sample> <x:result> "{value}" .\n'
    )
    scene(status in (200, 201, 409), f"{night} got {status}")
cluster.run()
rows = cluster.select("SELECT ?value { <x:sample> <x:result> ?value }")
check(rows == [{"value": "new"}], f"a retry of Tuesday's acknowledged release undid Wednesday's: {rows}")
