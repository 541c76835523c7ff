#!/usr/bin/env python3
"""On a volume whose top folder belongs to root, as deploy/kubernetes.yaml gives it, every user can read the batches.

Promised: other users of a machine cannot read a data directory (P107; "A node closes its data directory to all but its owner and group").
Instead: `fsGroup` leaves a new volume as root:10001 with mode 2775. The node cannot change that, logs a warning, and makes its own folders
and files with modes 755 and 644. The same holds for any mount point that an operator has opened to the node by its group.
Cause: only the top folder is closed (`shut_out_others` in crates/node/src/data_directory.rs), and the node keeps the umask that it was given.
CONTROL=1 gives the top folder to the node's user.
"""

import os
import subprocess

import rig
from operator_rig import CONTROL, cli
from rig import TESSERA, TMP, Cluster, check, file, scene


def as_user(uid):
    return ["setpriv", "--reuid", str(uid), "--regid", str(uid), "--clear-groups"]


os.umask(0o022)
c = Cluster(0, workers=1, init=False)
c.size = 1
c.disk(0).mkdir()
os.chown(c.disk(0), 10001 if CONTROL else 0, 10001), c.disk(0).chmod(0o2775), TMP.chmod(0o755), c.folder.chmod(0o755)
scene(subprocess.run([*as_user(10002), "ls", c.disk(0)]).returncode == 0, "other users cannot reach TMPDIR")
rig.TESSERA = file("as-user", f'#!/bin/sh\nexec {" ".join(as_user(10001))} {TESSERA} "$@"\n')
rig.TESSERA.chmod(0o755)
c.start(0)
cli(c, "init", "--nodes", 1)
c.put("a", '<x:patient> <x:diagnosis> "secret" .\n')
c.run()
read = subprocess.run([*as_user(10002), "cat", *(c.disk(0) / "files").iterdir()], capture_output=True).stdout
check(not read, f"another user has read {len(read)} bytes of the node's files")
