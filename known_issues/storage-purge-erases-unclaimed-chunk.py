#!/usr/bin/env python3
"""After lost history, a purge erases the last chunk of an acknowledged batch whose only record is on a node that joined in that history, and has yet to return.

Promised (README, promise 2): an acknowledged batch is never lost. The cluster has never heard of that node, so the chunk looks like that of a failed upload.
Meanwhile: after a loss of history, start every node before you purge, or first copy `unclaimed/` from each data directory.
"""
from rig import *


def done(*args):
    result = c.command(*args)
    scene(result.returncode == 0, f"{args[0]}: {result.stderr[-300:]}")


c = Cluster(4, env={"TESSERA_GONE_AFTER": "3s"}, workers=1)
chunks = lambda: {path for path in c.folder.glob("node-*/files/*-*") if path.read_bytes().startswith(b"TSCH")}
has = lambda node, batch: wait(lambda: (path := c.disk(node) / "history").exists() and batch in path.read_bytes(), 60)
c.stop()
for node in range(3):
    shutil.copytree(c.disk(node), TMP / f"old-{node}")
for node in range(4):
    c.start(node)
c.healthy()
done("admin", "copies", "--batch", 4)
c.put("first", '<x:a> <x:p> "first" .\n')
done("admin", "copies", "--batch", 3)
scene(has(3, b"first"), "node 3 has no record of the first batch")
c.kill(3)
before = {path.name for path in chunks()}
c.put("second", '<x:a> <x:p> "second" .\n')
c.start(4)
scene(has(4, b"second"), "the new node has no record of the second batch")
c.stop()

# As if node 3 had taken a copy, and was killed just before the batch was saved.
source = next(path for path in chunks() if path.name not in before)
source.rename(c.disk(3) / "files" / source.name)
(c.disk(4) / "files" / source.name).unlink(missing_ok=True)
for node in range(3):
    shutil.rmtree(c.disk(node))
    shutil.copytree(TMP / f"old-{node}", c.disk(node))
    c.start(node)
scene(wait(lambda: c.command("admin", "recover", "--accept-data-loss").returncode == 0, 60), "no recovery")
c.healthy()
c.start(3)
scene(wait(lambda: b"salvage" in c.call("GET", "/status")[2], 60), "no alarm")
done("salvage", c.disk(3), "--partial", "--to", TMP / "lost")
done("restore", TMP / "lost", "--last-seen", 5)
c.healthy()
is_kept = lambda: any(c.disk(3).glob(f"*/{source.name}"))
scene(is_kept(), "the chunk went with the restore")
done("admin", "purge")
check(not wait(lambda: not is_kept(), 30), "a purge has erased the last chunk of an acknowledged batch, whose record is on a node that the cluster does not know")
