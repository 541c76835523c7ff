#!/usr/bin/env python3
"""Once additions alone have made the closure too large for a second one to fit, nobody can be erased until disk is added.

Expected: a full disk can be freed.
Cause: the room for a purge is kept only while it would free much. See journal/bugs/failed-purge-left-nights-refused.md.
With CONTROL=1 the closure stays small.
"""

import atexit
import base64
import os
import subprocess

from known_rig import CONTROL
from rig import TMP, Cluster, check

(disk := TMP / "disk").mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=96M", "none", disk], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", disk])
Cluster.disk = staticmethod(lambda _: disk / "node")

cluster = Cluster(1, workers=1)
for count in [8000] if CONTROL else [50_000, 25_000, 12_000, 8000, 6000]:
    rows = (f'<x:{count}-{n}> <x:p> "{base64.b64encode(os.urandom(300)).decode()}" .\n' for n in range(count))
    cluster.put(f"night-{count}", "".join(rows))
    cluster.run()
erased = cluster.command("erase", "--yes", "<x:8000-1>")
check(erased.returncode == 0, f"erase ended with: {erased.stderr[-300:]}")
