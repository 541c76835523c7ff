#!/usr/bin/env python3
"""A lost setting overrules a later one, if the clock went back with the disks.

Expected: after lost history is restored, the setting that was made last is in force.
Cause: the sides of a fork know nothing of each other, so only clocks can order their changes. See journal/what-no-disk-knows.md.
It needs libfaketime. CONTROL=1 leaves the clock alone.
"""

import shutil
from pathlib import Path

from known_rig import CONTROL, ok
from rig import TMP, Cluster, check, scene, wait

library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
scene(library, "libfaketime is missing")
c = Cluster(1, workers=1)
c.stop()
shutil.copytree(c.disk(0), TMP / "snapshot")
c.start(0)
ok(c, "admin", "keep-versions", 3)
ok(c, "admin", "archive", TMP / "archive")
c.put("lost", "<x:a> <x:p> <x:b> .\n")
c.run()
scene(wait(lambda: c.json("GET", "/status")["archive"]["version"] == 1, 60), "the archive stays behind")
c.stop()
shutil.rmtree(c.disk(0))
(TMP / "snapshot").rename(c.disk(0))
late = {"LD_PRELOAD": str(library), "FAKETIME": "-1h", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
c.start(0, env={} if CONTROL else late)
ok(c, "admin", "keep-versions", 7)
c.command("admin", "archive", TMP / "archive", "--patience", 5)
scene(wait(lambda: b"has lost" in c.call("GET", "/status")[2], 60), "no loss is reported")
c.stop()
c.start(0)
ok(c, "restore", TMP / "archive", "--last-seen", 9)
kept = c.json("GET", "/status")["versions_kept"]
check(kept == 7, f"{kept} versions are kept, although 7 was set last")
