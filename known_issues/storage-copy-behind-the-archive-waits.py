#!/usr/bin/env python3
"""A cluster on copies of another's disks answers 503 if the original's archive has moved on.

Expected: a copy with addresses of its own forms a cluster apart, with no further step. Cause: it cannot tell itself from the
original on new machines with old disks (journal/bugs/a-copy-was-stopped-by-the-archive.md). CONTROL=1 turns the copy's archive off.
"""

import shutil

from known_rig import CONTROL, ok
from rig import TMP, Cluster, check, scene, wait


def publish_and_archive(name: str) -> None:
    original.put(name, f"<x:{name}> <x:p> <x:o> .\n")
    version = original.run()["version"]
    scene(wait(lambda: original.json("GET", "/status")["archive"]["version"] == version, 90), "the archive is behind")


original, copy = Cluster(1, workers=1), Cluster(1, workers=1, port=7500, init=False)
ok(original, "admin", "archive", TMP / "archive")
publish_and_archive("early")
original.stop()
copy.stop()
shutil.rmtree(copy.disk(0))
shutil.copytree(original.disk(0), copy.disk(0))
original.start(0)
publish_and_archive("late")


def latest() -> tuple[int, bytes]:
    status, _, body = copy.call("GET", "/versions/latest")
    return status, body


copy.start(0)
scene(wait(lambda: latest()[0] == 200 or b"If it is a copy" in latest()[1], 90), "the copy did not start")
if CONTROL:
    ok(copy, "admin", "archive", "--off")
check(wait(lambda: latest()[0] == 200, 10), f"the copy answers {latest()}")
