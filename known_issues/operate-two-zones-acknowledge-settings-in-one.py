#!/usr/bin/env python3
"""With one of two zones away, `admin archive` and `admin copies` are acknowledged by the other alone, and are lost with that zone.

Promised: two zones keep the data safe, and "each change must reach both" (P158); an acknowledged setting is never lost (P57, P145).
Instead: other settings get 503 then, but these two exit with 0. If the first zone is then lost, and the second goes on as the runbook says,
the cluster has no archive and the old number of copies.
Cause: they are confirmed by `confirm_on_most` (crates/consensus/src/history/confirm.rs), which skips the check of zones as `needed < wanted`.
CONTROL=1 makes the settings before the second zone goes.
"""

import os
import time

from operator_rig import CONTROL, cli
from rig import TMP, Cluster, check, scene, wait

os.environ["TESSERA_MEMORY"] = "1GiB"
c = Cluster(5, workers=1, init=False)
c.stop()


def start(node):
    return c.start(node, env={"TESSERA_ZONE": "aaabb"[node]})


[start(node) for node in range(5)]
cli(c, "init", "--nodes", 5)
c.healthy()


def settle():
    return [
        c.command("admin", *words, "--patience", 8).returncode == 0
        for words in (["archive", TMP / "archive"], ["copies", "--segment", 3])
    ]


acknowledged = CONTROL and settle()
time.sleep(1)
c.kill(3), c.kill(4)
scene(wait(lambda: sum(it["live"] for it in c.json("GET", "/status")["nodes"]) == 3, 30), "zone b is not called down")
acknowledged = acknowledged or settle()
c.stop()
start(3), start(4), time.sleep(3)
cli(c, "admin", "recover", "--accept-data-loss", node=3)
status = c.json("GET", "/status", node=3)
kept = ["archive" in status, status["segment_copies"] == 3]
check(
    all(is_kept or not was for was, is_kept in zip(acknowledged, kept, strict=False)),
    f"the archive and the copies were acknowledged {acknowledged}, and zone b has them {kept}",
)
