#!/usr/bin/env python3
"""A member is started at its own address on a copy of its neighbour's disk, while that neighbour is down. Then the neighbour comes back.

A user sees: the neighbour is turned away, as another node has "a copy" of its disk, and the cluster is one node short. Nothing is lost, and no answer is wrong.
Meanwhile: stop the node on the copy, wait until the neighbour is ready, and start it again. CONTROL=1 does that.
Promised (README, promise 5): old or foreign disks cause a delay. This one lasts until an operator acts.
Cause: until the neighbour is back, the copy looks exactly like the neighbour having moved, and gets its place. Nothing undoes that later.
"""
from rig import *

c = Cluster(5, workers=1)
ready = lambda node: c.call("GET", "/readyz", node=node)[0] == 200
c.put("first", "<x:s> <x:p> <x:o> .\n")
c.kill(3)
c.kill(4)
shutil.rmtree(c.disk(4))
shutil.copytree(c.disk(3), c.disk(4))
c.start(4)
scene(wait(lambda: ready(4), 60), "the copy was not accepted")
c.start(3)
if os.environ.get("CONTROL"):
    c.kill(4)
    scene(wait(lambda: ready(3), 60), "the neighbour did not get its place back")
    c.start(4)
check(wait(lambda: ready(3) and ready(4), 20), f"the neighbour says {c.call('GET', '/readyz', node=3)[2][-150:]}")
