#!/usr/bin/env python3
"""A lost purge raises no alarm if it turns up after a restore whose --last-seen is at least the purge's version.

Promised (docs/operations.md, "Lost history"): "A purge that was lost is restored too". Instead the erased triples stay, on the disks and in new backups.
Cause: catalog/src/lost.rs, `lacks`, takes every version up to `last_seen` for known, and a purge is only looked for once a version is lacking.
"""
from rig import *

c = Cluster(3, workers=1)


def cli(*args):
    done = c.command(*args)
    scene(done.returncode == 0, f"{args[0]}: {done.stderr[-300:]}")


def keep(node):
    c.kill(node)
    shutil.copytree(c.disk(node), TMP / f"old-{node}")
    c.start(node)
    c.healthy()


c.put("donors", '<x:donor-7> <x:name> "Ada Lovelace" .\n')
c.run()
c.json("DELETE", "/batches/donors")
keep(0)
c.put("lost", "<x:a> <x:p> <x:b> .\n")
keep(1)
cli("admin", "purge")

c.stop()
for node in 0, 1:
    shutil.rmtree(c.disk(node))
    shutil.copytree(TMP / f"old-{node}", c.disk(node))
c.start(0)
cli("admin", "recover", "--accept-data-loss")
cli("admin", "copies", "--batch", 2)
c.start(1)
scene(wait(lambda: b"batch lost" in c.call("GET", "/status")[2], 30), "no alarm for the batch")
cli("salvage", c.disk(1), "--partial", "--to", TMP / "lost")
cli("restore", TMP / "lost", "--last-seen", 10)

c.start(2)
if not wait(lambda: b"salvage" in c.call("GET", "/status")[2], 15):
    c.healthy()
    content = c.call("GET", "/batches/donors/content")[2]
    check(b"Lovelace" not in content, f"all nodes are ready, with no alarm, and serve the purged {content}")
