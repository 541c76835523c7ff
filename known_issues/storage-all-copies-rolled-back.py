#!/usr/bin/env python3
"""If all three disks that hold a batch are rolled back at once, no later version is published until it is sent again, restored or withdrawn. If both that hold a segment are, older versions get 410.

Promised (README, promise 5): old disks cause a delay. The cluster cannot bring back what no disk has. It names the batch, and waits for an operator.
Meanwhile: see docs/operating/runbooks.md. More copies make it rarer: `tessera admin copies`.
"""
from rig import *

c = Cluster(5, workers=1)
c.stop()
for node in range(4):
    shutil.copytree(c.disk(node), TMP / f"old-{node}")
for node in range(5):
    c.start(node)
c.healthy()
# Each has three copies, so the last node lacks some twelve of them.
saved = 30
for n in range(saved):
    c.put(f"batch-{n}", f"<x:s{n}> <x:p> <x:o> .\n")
scene(wait(lambda: f"batch-{saved - 1}".encode() in (c.disk(4) / "history").read_bytes(), 60), "the last node has not recorded the batches")

c.stop()
scene(len(os.listdir(c.disk(4) / "files")) < saved, "the last node has a copy of every batch")
for node in range(4):
    shutil.rmtree(c.disk(node))
    shutil.copytree(TMP / f"old-{node}", c.disk(node))
for node in range(5):
    c.start(node)
report = c.finished(c.json("POST", "/runs")["run"], seconds=20)
check(report and report["state"] == "published", f"with all five nodes up, the {saved} acknowledged batches are not published")
