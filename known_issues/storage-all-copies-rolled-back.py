#!/usr/bin/env python3
"""If all three disks that hold a batch are rolled back at once, no later version is published. If both that hold a segment are, older versions get 410.

Promised (README, promise 5): old disks cause a delay. Nothing can bring back what no disk has, so only more copies help: `tessera admin copies`.
"""
from rig import *

c = Cluster(5, workers=1)
c.stop()
for node in range(4):
    shutil.copytree(c.disk(node), TMP / f"old-{node}")
for node in range(5):
    c.start(node)
c.healthy()
kept = lambda: len(os.listdir(c.disk(4) / "files"))
saved = next((n + 1 for n in range(50) if c.put(f"b{n}", f"<x:s{n}> <x:p> <x:o> .\n") and kept() <= n), None)
scene(saved, "the last node has a copy of every batch")
time.sleep(1)

c.stop()
for node in range(4):
    shutil.rmtree(c.disk(node))
    shutil.copytree(TMP / f"old-{node}", c.disk(node))
for node in range(5):
    c.start(node)
report = c.finished(c.json("POST", "/runs")["run"], seconds=20)
check(report and report["state"] == "published", f"with all five nodes up, the {saved} acknowledged batches are not published")
