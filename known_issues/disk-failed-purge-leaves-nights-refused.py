#!/usr/bin/env python3
"""After a purge has failed for lack of room, every night is still refused, with the advice to purge (P68, P177). New with fde95d06.

Promised (docs/reference/limits.md): if the last purge has failed or was cancelled, batches get a quarter of the free space.
Cause: admit_upload (node/src/files/headroom.rs) works out is_purge_due once for each version. The failed purge makes no version,
and nor does `tessera run`, since the night was refused.
With CONTROL=1 the node restarts after the purge, and so forgets what it had worked out.
"""

import atexit
import base64
import os
import shutil
import subprocess

from known_rig import CONTROL
from rig import TMP, Cluster, check, scene, wait

(disk := TMP / "disk").mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=96M", "none", disk], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", disk])
Cluster.disk = staticmethod(lambda _: disk / "node")


def rows(count, name):
    return "".join(f'<x:{name}-{n}> <x:p> "{base64.b64encode(os.urandom(300)).decode()}" .\n' for n in range(count))


def free_mib():
    return shutil.disk_usage(disk).free >> 20


def send():
    return cluster.call("PUT", "/batches/tonight?graph=x:main", tonight)


cluster, tonight = Cluster(1, workers=1), rows(500, "tonight")
cluster.put("lab-1?graph=x:lab&replace=true", rows(18_000, "lab"))
for number, count in enumerate([45_000, 20_000, 12_000, 8000]):
    cluster.put(f"main-{number}?graph=x:main", rows(count, number))
    cluster.run()
cluster.put("lab-2?graph=x:lab&replace=true", rows(2000, "lab"))
cluster.run()
before = send()
purge = cluster.command("admin", "purge")
print(f"before the purge: {before[0]}; the purge: {purge.stderr[-300:]}")
scene(purge.returncode != 0, "the purge fitted")
if CONTROL:
    cluster.kill(0)
    cluster.start(0)
    cluster.healthy()
print("run:", cluster.command("run").stderr[-200:])
is_saved = wait(lambda: send()[0] in (200, 201), 30, 2)
check(
    is_saved,
    f"30 s after the failed purge, {len(tonight) >> 10} KiB are refused with {free_mib()} of 96 MiB free: {send()[2]}",
)
