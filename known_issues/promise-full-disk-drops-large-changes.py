#!/usr/bin/env python3
"""One disk of five that is full for some seconds costs the whole cluster its large changes, for good.

Promised: changes stay available for seven days, and only a purge ends that. README, promise 5: a full disk causes a delay or a 503.
docs/runs.md names this as an exception.

Instead: the diff gets 410 ever after, although the other four disks have room, and other copies of those segments. CONTROL=1 leaves the disk alone.

Cause: `keep_room` proposes `FreeLargeSteps` or `FreeOldVersions` (catalog/src/change_log.rs, `way_to_keep_room`), which drop all copies, and not only this node's.
"""
from rig import *

c = Cluster(5, workers=1)
for night in range(6):
    c.put(f"n{night}", "".join(f"<x:s{night}x{i}> <x:p> <x:o{i}> .\n" for i in range(21000)))
    c.run("?rebuild=true")
changes = lambda: wait(lambda: (status := c.call("GET", "/versions/2/changes?since=1")[0]) not in (0, 503) and status, 60)
time.sleep(3)
scene(changes() == 200, "the changes were not kept")
c.kill(4)
c.start(4, env={} if os.environ.get("CONTROL") else {"TESSERA_DISK_RESERVE": "1000000GiB"})
wait(lambda: changes() != 200, 20, 1)
c.kill(4)
c.start(4)
c.healthy()
check(changes() == 200, "after one disk of five was full for a moment, the changes from version 1 to 2 get 410")
