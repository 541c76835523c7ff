#!/usr/bin/env python3
"""Of two services that poll for changes, `tessera erase` cuts off the slower, which keeps the person. Alone, it is waited for.

Promised (docs/guides/erasing.md): a purge "waits until the followers have read the latest version. It waits about twice as long as each has paused
between requests". The nodes know a follower that has asked "at least twice in a row".
Instead: if both come from one address (one host, or a proxy) with one token or none, a service that polls every 20 s gets 410 if another polls every half second.
Cause: nothing tells their requests apart (crates/node/src/followers.rs), so the quicker one's pace counts for both.
CONTROL=1 leaves out the quicker one.
"""

import threading
import time

from known_rig import CONTROL, ok
from rig import Cluster, check, scene, wait

cluster = Cluster(1, workers=1)
cluster.put("facts", "<x:ada> <x:p> <x:o> .\n<x:b> <x:p> <x:o> .\n")
first, slow = cluster.run()["version"], []


def poll(pause, answers, since=first):
    while True:
        status, headers, body = cluster.call("GET", f"/versions/latest/changes?since={since}")
        answers.append((status, body.decode()))
        if status != 200:
            return
        since = headers["Tessera-Version"]
        time.sleep(pause)


if not CONTROL:
    threading.Thread(target=poll, args=[0.5, []], daemon=True).start()
    time.sleep(0.2)
threading.Thread(target=poll, args=[20, slow], daemon=True).start()
scene(wait(lambda: len(slow) == 2, 60), "the follower did not ask twice")
ok(cluster, "erase", "<x:ada>", "--yes")
scene(wait(lambda: len(slow) > 2, 30), "the follower did not ask again")
check("D <x:ada>" in slow[2][1], f"a follower that has polled every 20 s never hears of the erasure: {slow[2]}")
