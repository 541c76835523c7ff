#!/usr/bin/env python3
"""One small batch of a confined writer makes every run fill the disk, until an operator withdraws it.

Promised (docs/promises.md, 2): an acknowledged batch is in the next version.
Cause: a dataset's graphs are part of the closure of all graphs. See journal/failed-datasets.md.
"""

import os
import subprocess
import sys

if not os.environ.get("HAS_OWN_MOUNTS"):
    os.environ["HAS_OWN_MOUNTS"] = "1"
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv])

import atexit

from confined import AS_GUEST, with_a_study
from rig import TMP, Cluster, check, scene

(disk := TMP / "small").mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128M", "none", disk], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", disk])
Cluster.disk = lambda *_: disk / "node"
c = with_a_study()
owl = "http://www.w3.org/2002/07/owl#"
star = f"<x:near> a <{owl}SymmetricProperty>, <{owl}TransitiveProperty> ."
star += "".join(f"<x:t{n}> <x:near> <x:hub> .\n" for n in range(40_000))
c.put("star?graph=x:study", star, headers=AS_GUEST)
done = c.command("run")
scene(done.returncode == 0 or "in batch star~" in done.stderr, f"the batch is not named: {done.stderr[-300:]}")
c.put("night?graph=x:hospital", "<x:ada> <x:withdrewConsent> <x:today> .\n")
check(c.command("run").returncode == 0, "no version has the batch of another graph")
