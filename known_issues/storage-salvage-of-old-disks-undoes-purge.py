#!/usr/bin/env python3
"""A salvage from old disks alone brings back a batch that was withdrawn and purged since.

Expected: what a purge has erased stays erased. The restore does warn that clients have seen later versions.
Cause: nothing on those disks tells of what came later. See journal/what-no-disk-knows.md. CONTROL=1 adds a current disk.
"""

import shutil

from known_rig import CONTROL, ok
from rig import TMP, Cluster, check

old = Cluster(1, workers=1)
old.put("person", '<x:ada> <x:name> "Lovelace" .\n')
old.run()
old.stop()
shutil.copytree(old.disk(0), TMP / "snapshot")
old.start(0)
ok(old, "withdraw", "person")
ok(old, "admin", "purge")
old.stop()
ok(old, "salvage", TMP / "snapshot", *[old.disk(0)] * CONTROL, "--to", TMP / "salvaged")
new = Cluster(1, workers=1, port=7500)
ok(new, "restore", TMP / "salvaged", "--last-seen", 9)
check(not any("Lovelace" in line for line in new.export()), "the purged triple is back")
