#!/usr/bin/env python3
"""A purge leaves no grace if the first request for changes in ten minutes came after the deletion was published, though before the purge.

Promised (erasing.md; P149): "If anybody has asked for the latest changes ... in the last ten minutes, a purge ... begins its rebuild when the
latest version is 30 seconds old". Here two services fetch the changes after the nightly run, seconds apart. The second gets 410.
Cause: `await_latest` is fixed at publication (catalog/src/publication.rs), and wait_for_followers ignores `purge.is_followed`.
CONTROL=1 also asks once before the run.
"""

from known_rig import CONTROL
from rig import Cluster, check, scene

cluster = Cluster(1, workers=1)
cluster.put("donors", '<x:ada> <x:name> "Ada" .\n<x:bob> <x:name> "Bob" .\n')
cluster.run()


def poll():
    return cluster.call("GET", "/versions/latest/changes?since=1&wait=1")


if CONTROL:
    poll()
scene(cluster.update('DELETE DATA { <x:ada> <x:name> "Ada" }')[0] == 200, "no deletion")
scene(b"D <x:ada>" in poll()[2], "the first service read nothing")
cluster.finished(cluster.json("POST", "/admin/purge")["run"], seconds=15)
status, _, said = poll()
check(
    status == 200,
    f"under 20 s after the deletion, and after a request with wait=, the changes give {status}: {said[:160]}",
)
