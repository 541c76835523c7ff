#!/usr/bin/env python3
"""After lost history has been restored whole, and with every node up, a purge may wait until an operator takes a file away.

Promised (README, promise 5): faults cause a delay. The wait is meant for a chunk that may be the last of a lost batch.

Instead: a chunk reaches the side that goes on, without its record, and a purge on the lost side then erases it there.
The cluster knows of that purge and lacks nothing, but keeps the chunk. No purge is called done meanwhile.

Cause: only a record that names a chunk lets it go, and a purge takes such records out of the history files.
See journal/bugs/purges-around-a-fork.md.
"""
from fork import *

c = Cluster(3, workers=1)
begin_lost_history(c)
before = set((c.disk(2) / "files").iterdir())
c.put("mistake", '<x:donor-7> <x:name> "Ada" .\n')
late = max(set((c.disk(2) / "files").iterdir()) - before)
content = late.read_bytes()
c.raw("DELETE", "/batches/mistake")
cli(c, "admin", "purge")
roll_back(c)
(c.disk(0) / "files" / late.name).write_bytes(content)
go_on(c)
bring_back_last_node(c)
cli(c, "salvage", *map(c.disk, range(3)), "--partial", "--to", TMP / "lost")
cli(c, "restore", TMP / "lost", "--last-seen", 9)
c.healthy()

run = c.json("POST", "/admin/purge")["run"]
report = lambda: c.json("GET", f"/runs/{run}")
waits = lambda: "a node that knows of them" in str(report().get("waiting_for"))
scene(wait(lambda: waits() or report()["state"] == "published", 60), "the purge neither ends nor waits for that chunk")
check(c.finished(run, seconds=10), f"all is restored and every node is up, but the purge waits for {report().get('waiting_for')}")
