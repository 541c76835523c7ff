#!/usr/bin/env python3
"""A node that was away during a purge is ready although it has a chunk with the erased terms, from a lost history that no disk has a record of.

Promised (README, promise 6): a node that was away erases before it is ready. Only a job's id says whether a file is older than a purge, and a lost side that has
been restarted may have higher ids than the cluster. A restore passes over them all, but with no record there is no alarm, and no restore.
Meanwhile: after `admin recover`, purge again once every node is back. That purge waits for such chunks, and the nodes' logs name them.
"""
from rig import *

c = Cluster(4, env={"TESSERA_GONE_AFTER": "3s"}, workers=1)
c.put("batch", '<x:a> <x:p> "Lovelace" .\n')
content = next(it for it in map(Path.read_bytes, c.folder.glob("node-*/files/*-*")) if it.startswith(b"TSCH"))
c.kill(3)
# As if the lost side had been sent the same, and had stopped before it was saved.
chunk = c.disk(3) / "files" / f"{1 << 50}-0"
chunk.write_bytes(content)
erased = c.command("erase", '"Lovelace"', "--yes")
scene(erased.returncode == 0, erased.stderr[-300:])
c.start(3)
is_ready = wait(lambda: c.call("GET", "/readyz", node=3)[0] == 200, 60)
# Under that name its checksum is wrong, so it is kept in damaged/.
is_kept = wait(lambda: any(c.disk(3).glob(f"*/{chunk.name}")), 5)
check(not (is_ready and is_kept), "a node is ready with a chunk of a lost history that holds an erased term")
