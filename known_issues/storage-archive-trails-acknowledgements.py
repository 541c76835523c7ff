#!/usr/bin/env python3
"""If every disk is lost, the archive lacks the batches of the last seconds.

Promised: a batch that was acknowledged stays saved. That ends with the loss of all its copies (docs/promises.md).
Cause: the leader adds a backup about every five seconds, and no write waits for that. See journal/what-no-disk-knows.md.
CONTROL=1 waits for the archive before the disk is lost.
"""

from known_rig import CONTROL, ok
from rig import TMP, Cluster, check, scene, wait


def catch_up():
    version = old.run()["version"]
    scene(wait(lambda: old.json("GET", "/status")["archive"]["version"] == version, 60), "the archive stays behind")


old = Cluster(1, workers=1)
ok(old, "admin", "archive", TMP / "archive")
old.put("first", "<x:a> <x:p> <x:first> .\n")
catch_up()
old.put("last", "<x:a> <x:p> <x:last> .\n")
if CONTROL:
    catch_up()
old.stop()
new = Cluster(1, workers=1, port=7500)
ok(new, "restore", TMP / "archive", "--last-seen", 2)
check(new.call("GET", "/batches/last")[0] == 200, "an acknowledged batch is not in the archive")
