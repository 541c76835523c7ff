#!/usr/bin/env python3
"""A copy with the original's addresses, as in another container network, raises the alarm and refuses `admin archive --off`.

Expected: it asks whether it is a copy, as one with addresses of its own does.
Cause: only its addresses tell it from the original on old disks (journal/bugs/a-copy-was-stopped-by-the-archive.md).
CONTROL=1 gives the copy an address of its own.
"""

import os
import shutil
import subprocess
import sys

from known_rig import CONTROL, ok
from rig import TMP, Cluster, check, scene, wait

if sys.argv[1:]:
    copy = Cluster(0, workers=1, port=7600 if CONTROL else 7400, init=False)
    shutil.copytree(sys.argv[1], copy.disk(0))
    copy.start(0, seeds=[0])
    scene(wait(lambda: b"batch later" in copy.call("GET", "/status")[2], 90), "it is not behind")
    done = copy.command("admin", "archive", "--off", "--patience", 15)
    check(done.returncode == 0, f"the copy cannot be told --off: {done.stderr[-350:]}")
    sys.exit(0)

original = Cluster(1, workers=1)
ok(original, "admin", "archive", TMP / "archive")
original.put("first", "<x:a> <x:p> <x:b> .\n")
original.run()
scene(wait(lambda: original.json("GET", "/status")["archive"]["version"] == 1, 90), "the archive is behind")
original.stop()
shutil.copytree(original.disk(0), TMP / "snapshot")
original.start(0)
original.put("later", "<x:c> <x:p> <x:d> .\n")
original.run()
scene(wait(lambda: original.json("GET", "/status")["archive"]["version"] == 2, 90), "the archive is behind")
# Without this variable, the rig gives the copy a network of its own.
del os.environ["RIG_ISOLATED"]
sys.exit(subprocess.run([sys.executable, __file__, TMP / "snapshot"]).returncode)
