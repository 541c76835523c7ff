#!/usr/bin/env python3
"""Nightly replacements whose values change still use up the room for a purge. The purge then fails, and the next night is refused (P68, P177).

Expected: they are refused while a purge still fits, as limits.md and the runbook say.
Likely cause: is_purge_due holds the room against the present closure, which has all the dead terms, and so takes a purge that would fit
for one that does not (node/src/files/headroom.rs). CONTROL=1 sends the same values each night.
QUADS=1 sends the same values as N-Quads after a DROP, which superseded_bytes_per_node does not count.
"""

import atexit
import base64
import os
import shutil
import subprocess

from known_rig import CONTROL
from rig import TMP, Cluster, check, scene

QUADS = bool(os.environ.get("QUADS"))
(disk := TMP / "disk").mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=96M", "none", disk], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", disk])
Cluster.disk = lambda *_: disk / "node"


def rows(count):
    return "".join(f'<x:{n}> <x:p> "{base64.b64encode(os.urandom(300)).decode()}" .\n' for n in range(count))


def send(night):
    if QUADS:
        cluster.update("DROP SILENT GRAPH <x:lab>", wait="false")
        quads = release.replace(" .\n", " <x:lab> .\n")
        return cluster.call("PUT", f"/batches/night-{night}", quads, headers={"Content-Type": "application/n-quads"})
    return cluster.call("PUT", f"/batches/night-{night}?graph=x:lab&replace=true", release if CONTROL else rows(4000))


cluster, release, night = Cluster(1, workers=1), rows(4000), 0
cluster.put("first", rows(50_000))
cluster.run()
while (answer := send(night))[0] == 201:
    cluster.run()
    night += 1
scene(answer[0] == 503, answer)
left = shutil.disk_usage(disk).free >> 20
purge = cluster.command("admin", "purge")
check(
    purge.returncode == 0,
    f"{night} nights were taken, down to {left} MiB; the next gets {send(night)[0]} after: {purge.stderr[-330:]}",
)
