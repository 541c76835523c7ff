#!/usr/bin/env python3
"""If every disk that knew of a batch is rolled back at once, the batch is gone without a word, and its sequence number is given again.

Promised (README, promises 2 and 5): an acknowledged batch is never lost, and old disks cause a delay.
The disks are then byte for byte those of a cluster that never got the batch, so the cluster cannot tell. A client can: its ETags from the lost history match nothing.
Meanwhile: after putting old disks back, send the latest batches again under their ids. Those that are there are not saved twice.
"""
from rig import *

c = Cluster(3, workers=1)
c.stop()
for node in range(3):
    shutil.copytree(c.disk(node), TMP / f"old-{node}")
for node in range(3):
    c.start(node)
c.healthy()
c.put("acknowledged", "<x:a> <x:b> <x:c> .\n")

c.stop()
for node in range(3):
    shutil.rmtree(c.disk(node))
    shutil.copytree(TMP / f"old-{node}", c.disk(node))
for node in range(3):
    c.start(node)
c.healthy()
status = wait(lambda: (it := c.call("GET", "/batches/acknowledged")[0]) != 503 and it, 60)
check(status != 404, "the cluster is healthy, and knows nothing of an acknowledged batch")
