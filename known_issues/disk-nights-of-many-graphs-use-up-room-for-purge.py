#!/usr/bin/env python3
"""Nights that drop 80 graphs and load them again as N-Quads use up the room for a purge, which then fails. Later nights are refused.

Promised (limits.md, P68): while a purge would free a twentieth of the disk, batches leave it room.
Cause: over 2 KiB, a batch's graphs are recorded as patterns such as `site/*`. Emptied::has_all_of (node/src/files/superseded.rs) looks for
the hash of the pattern among those of the dropped graphs, so no night counts as superseded. CONTROL=1 has 8 graphs.
"""

import atexit
import base64
import os
import shutil
import subprocess

from known_rig import CONTROL
from rig import TMP, Cluster, check, scene

(disk := TMP / "disk").mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=96M", "none", disk], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", disk])
Cluster.disk = staticmethod(lambda _: disk / "node")


def row(n, graph=""):
    return f'<x:{n}> <x:p> "{base64.b64encode(os.urandom(300)).decode()}" {graph} .\n'


graphs = [f"<https://biobank.example/site/{n:02}>" for n in range(8 if CONTROL else 80)]
release = "".join(row(n, graphs[n % len(graphs)]) for n in range(4000))


def send(night):
    cluster.update(";".join(f"DROP SILENT GRAPH {graph}" for graph in graphs), wait="false")
    return cluster.call("PUT", f"/batches/night-{night}", release, headers={"Content-Type": "application/n-quads"})


cluster, night = Cluster(1, workers=1), 0
cluster.put("first", "".join(map(row, range(50_000))))
cluster.run()
while (answer := send(night))[0] == 201:
    cluster.run()
    night += 1
scene(answer[0] == 503, answer)
print(f"{night} nights were taken, down to {shutil.disk_usage(disk).free >> 20} MiB: {answer[2]}", flush=True)
purge = cluster.command("admin", "purge")
check(purge.returncode == 0, f"the next night gets {send(night)[0]} after: {purge.stderr[-330:]}")
