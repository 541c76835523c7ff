#!/usr/bin/env python3
"""A lost batch adds a triple. The cluster goes on without it, deletes that triple with a patch, and purges. After the restore the triple is there.

Meanwhile: after a restore of lost history, repeat the patches and `tessera erase` commands that were purged since the fork.
Cause: a purge erases which triples a patch deleted, so nothing can apply the patch to the lost batch. It is put after the patch (catalog/src/fork.rs).
"""
from rig import *

c = Cluster(5, env={"TESSERA_GONE_AFTER": "3s"}, workers=1)


def cli(*args):
    done = c.command(*args)
    scene(done.returncode == 0, f"{args[0]}: {done.stderr[-300:]}")


def restart():
    c.stop()
    for node in range(5):
        c.start(node)
    c.healthy()


def snapshot():
    c.stop()
    for node in range(4):
        shutil.copytree(c.disk(node), TMP / f"old-{node}")
    restart()
    cli("admin", "copies", "--batch", 5)  # So that node 4 has every chunk of the history that will be lost.
    c.healthy()


def roll_back():
    """Four disks go back to the snapshot, and an operator has them go on without node 4."""
    c.stop()
    for node in range(4):
        shutil.rmtree(c.disk(node))
        shutil.copytree(TMP / f"old-{node}", c.disk(node))
        c.start(node)
    time.sleep(2)
    cli("admin", "recover", "--accept-data-loss")
    c.healthy()


def raises_alarm():
    c.start(4)
    return wait(lambda: b"salvage" in c.call("GET", "/status")[2], 20)


ADA = '<x:donor-7> <x:name> "Ada" .\n'
c.put("donors", ADA)
c.run()
snapshot()
c.put("donors-again", ADA)
roll_back()
c.put("objection", "D " + ADA, headers={"Content-Type": "application/rdf-patch"})
cli("admin", "purge")
scene(raises_alarm(), "no alarm")
cli("salvage", c.disk(4), "--partial", "--to", TMP / "lost")
cli("restore", TMP / "lost", "--last-seen", 5)
check("Ada" not in "".join(c.export()), "the triple that the later patch deleted is back")
