#!/usr/bin/env python3
"""A purge's grace runs out while the cluster is down, so a follower that asks every 10 s gets 410 and keeps the erased person.

Promised (P147, P149; the standing rule: a fault may cost time only). The follower does what known-issues advises: it never pauses for 30 s.
Cause: since 744bdbe8, ingest/src/purge.rs (wait_for_followers) counts the grace from the version's date, whether or not anybody could read it.
Before, a restarted node counted from when it first saw the version. CONTROL=1 restarts the nodes at once.
"""

import time

from known_rig import CONTROL
from rig import Cluster, check, scene, wait

cluster = Cluster(3, workers=1)
cluster.put("donors", '<x:ada> <x:name> "Ada" .\n<x:bob> <x:name> "Bob" .\n')
cluster.run()


def poll():
    return cluster.call("GET", "/versions/latest/changes?since=1", timeout=10)


cluster.put("leaves", 'D <x:ada> <x:name> "Ada" .\n', headers={"Content-Type": "application/rdf-patch"})
scene(poll()[0] == 200, "the follower does not follow")
time.sleep(1)
cluster.json("POST", "/admin/purge")
scene(wait(lambda: cluster.json("GET", "/status")["version"] == 2, 30), "the deletion got no version")
cluster.stop()
for _ in range(0 if CONTROL else 3):
    time.sleep(10)
    poll()
for node in range(3):
    cluster.start(node)
cluster.healthy()
time.sleep(10)
status, _, said = wait(lambda: (it := poll())[0] not in (0, 503) and it, 60)
check(
    status == 200 and b"D <x:ada>" in said, f"the follower's first request after the outage got {status}: {said[:200]}"
)
