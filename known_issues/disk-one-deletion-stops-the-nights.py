#!/usr/bin/env python3
"""A DELETE WHERE of one triple has the nights refused with a third of the disk free, for the sake of a purge that would free nothing. New with fde95d06.

Promised (docs/reference/limits.md): if a purge would free under a twentieth of the disk, batches get a quarter of the free space.
Cause: superseded_bytes_per_node (node/src/files/headroom.rs) takes may_empty_more for emptied, and counts all batches of that graph.
With CONTROL=1 the same triple goes by DELETE DATA.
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


def rows(count, name):
    return "".join(f'<x:{name}-{n}> <x:p> "{base64.b64encode(os.urandom(300)).decode()}" .\n' for n in range(count))


def free_mib():
    return shutil.disk_usage(disk).free >> 20


def send():
    return cluster.call("PUT", "/batches/tonight?graph=x:main", tonight)


cluster, tonight = Cluster(1, workers=1), rows(500, "tonight")
for number, count in enumerate([50_000, 25_000, 12_000, 8000]):
    cluster.put(f"main-{number}?graph=x:main", rows(count, number) + "<x:donor> <x:note> <x:typo> .\n")
    cluster.run()
edit = (
    "DATA { GRAPH <x:main> { <x:donor> <x:note> <x:typo> } }"
    if CONTROL
    else "WHERE { GRAPH <x:main> { ?s <x:note> ?o } }"
)
edited = cluster.update(f"DELETE {edit}")
scene(200 <= edited[0] < 300, edited)
answer = send()
check(answer[0] == 201, f"{len(tonight) >> 10} KiB get {answer[0]} with {free_mib()} of 96 MiB free: {answer[2]}")
