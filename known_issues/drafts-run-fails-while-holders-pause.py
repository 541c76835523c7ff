#!/usr/bin/env python3
"""The run of a draft fails while every node that holds one of its batches is paused or cut off.

Promised: such a fault delays a run, as it does a live one. Nothing is lost, and reads of the draft get 503.
Cause: all drafts share one slot for runs, so the coordinator gives the run up (catalog/src/coordinator/mod.rs).
"""

import signal

from rig import Cluster, check, scene, wait

cluster = Cluster(5, workers=1)
scene(cluster.command("admin", "copies", "--batch", 2).returncode == 0, "the copies were not set")
cluster.put("mine?draft=night", "<x:a> <x:p> <x:o> .\n")


def holders():
    return [node for node in range(5) if any((cluster.disk(node) / "files").iterdir())]


scene(wait(lambda: len(holders()) == 2, 60), "the batch is not on two nodes")
paused = holders()
asked = min(set(range(5)) - set(paused))
for node in paused:
    cluster.signal(node, signal.SIGSTOP)
run = cluster.json("POST", "/runs?draft=night", node=asked)["run"]
report = cluster.finished(run, asked, 60)
check(not report or report["state"] != "failed", f"the run did not wait: {report and report['error']}")
