#!/usr/bin/env python3
"""A release has lost rows to the filter. The block is lifted, the release loses every copy, and it is sent again.

Expected: it is refilled, as any batch is.
What happens: 410. Only a backup or a withdrawal ends the loss.
Cause: the record has one hash of all the rows that were left out, so only a filter that stops the same rows can find them.
With CONTROL=1 the block stays.
"""

from known_rig import CONTROL, ok
from rig import Cluster, check, scene, wait

cluster = Cluster(1, ["rdfs"], workers=1)
PATH, ROWS = "/batches/night?graph=x:lab&replace=true", '<x:ada> <x:age> "7" .\n<x:ben> <x:age> "8" .\n'
ok(cluster, "admin", "block", "<x:ada>")
cluster.raw("PUT", PATH, ROWS)
if not CONTROL:
    ok(cluster, "admin", "block", "--undo", "<x:ada>")
for chunk in (cluster.disk(0) / "files").iterdir():
    chunk.unlink()
scene(wait(lambda: b"ways_out" in cluster.raw("GET", "/status"), 120), "the release is not reported as lost")
answer = wait(lambda: (it := cluster.call("PUT", PATH, ROWS))[0] != 503 and it, 60)
scene(answer, "the node stays unavailable")
check(answer[0] < 300, f"sending it again gets {answer[0]}")
