#!/usr/bin/env python3
"""A node deletes the last chunks of a lost batch in silence, if it has lost its records and the upload began before the snapshot.

Expected: chunks that may be the last of a batch raise the alarm of lost history, as they do if the upload began later.
Cause: the old catalog knows the upload as one that never ended. See journal/what-no-disk-knows.md.
CONTROL=1 begins the upload after the snapshot.
"""

import contextlib
import http.client
import os
import shutil
import signal

from known_rig import CONTROL
from rig import TMP, Cluster, check, scene, wait


def take_snapshots():
    for node in range(3):
        c.signal(node, signal.SIGSTOP)
    for node in range(2):
        # A call that was under way may still rename a file.
        with contextlib.suppress(shutil.Error):
            shutil.copytree(c.disk(node), TMP / f"snapshot-{node}")
    for node in range(3):
        c.signal(node, signal.SIGCONT)


def body():
    while not any((c.disk(2) / "files").iterdir()):
        yield "".join(f'<x:a> <x:p> "{os.urandom(500).hex()}" .\n' for _ in range(1000)).encode()
    if not CONTROL:
        take_snapshots()


c = Cluster(3, workers=1)
if CONTROL:
    take_snapshots()
connection = http.client.HTTPConnection(c.address(0), timeout=120)
connection.request("PUT", "/batches/long", body(), {"Content-Type": "application/n-triples"})
scene(connection.getresponse().status == 201, "the batch was not saved")
c.stop()
for node in range(2):
    shutil.rmtree(c.disk(node))
    (TMP / f"snapshot-{node}").rename(c.disk(node))
shutil.rmtree(c.disk(2) / "catalog")
(c.disk(2) / "history").unlink()
for node in range(3):
    c.start(node)


def has_alarm():
    return b"has lost" in c.call("GET", "/status")[2]


scene(wait(lambda: has_alarm() or c.call("GET", "/readyz", node=2)[0] == 200, 60), "the cluster did not start")
check(has_alarm() or c.call("GET", "/batches/long")[0] == 200, "an acknowledged batch is gone, and no alarm is raised")
