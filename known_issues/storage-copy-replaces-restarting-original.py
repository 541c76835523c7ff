#!/usr/bin/env python3
"""A copy of a cluster, with addresses and seeds of its own, becomes the original when that is restarted node by node, and writes to its archive.

Expected: a copy stays apart from its original.
Instead: the copy finds the original by the addresses in its catalog, and waits. During a rolling restart each of its nodes takes its original's place.
Production's nodes then answer 503, and the copy's test batch is in the archive.
Cause: a copy stands in for a node that is down (maintenance.md), even if none of its seeds is a member. The group of voters stays the same, and so does the claim.
CONTROL=1 leaves out the restart.
"""

import shutil
import signal
import time

from known_rig import CONTROL, ok
from rig import TMP, Cluster, check, scene, wait

place, production = TMP / "archive", Cluster(3, workers=1)
ok(production, "admin", "archive", place)
production.put("real", "<x:a> <x:p> <x:b> .\n")
version = production.run()["version"]
scene(wait(lambda: production.json("GET", "/status")["archive"]["version"] == version, 60), "the archive stays behind")
copy = Cluster(0, workers=1, port=7500, init=False)
copy.size = 3
production.stop()
for node in range(3):
    shutil.copytree(production.disk(node), copy.disk(node))
    production.start(node)
production.healthy()
for node in range(3):
    copy.start(node)
time.sleep(10)
for node in () if CONTROL else range(3):
    production.signal(node, signal.SIGTERM)
    production.processes.pop(node).wait()
    time.sleep(10)  # A reboot.
    production.start(node)
    wait(lambda node=node: production.call("GET", "/readyz", node=node)[0] == 200, 5)
wait(lambda: copy.call("PUT", "/batches/test", '<x:t> <x:p> "Rehearsal" .\n')[0] in (200, 201), 15, 1)
is_archived = wait(lambda: any(b"Rehearsal" in it.read_bytes() for it in (place / "chunks").iterdir()), 20, 3)
status, _, said = production.query("ASK {}")
check(
    not is_archived, f"the copy's batch is in production's archive. Production answers {status}: {said.decode()[:250]}"
)
