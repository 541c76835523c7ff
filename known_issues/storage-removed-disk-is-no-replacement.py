#!/usr/bin/env python3
"""A member whose disk is replaced by that of a retired node never becomes ready.

Expected: "The new disk may be empty, old, or a copy of another node's" (maintenance.md; P108). Cause: `Catalog::join` refuses a disk in
`removed_disks` even at the address of a member. CONTROL=1 does not remove the other node.
"""

import shutil

from known_rig import CONTROL, ok
from rig import TMP, Cluster, check, wait

c = Cluster(4, workers=1)
c.put("a", "<x:a> <x:p> <x:b> .\n")
c.run()
c.kill(3)
shutil.copytree(c.disk(3), TMP / "copy")
c.start(3)
c.healthy()
if not CONTROL:
    ok(c, "admin", "remove", c.address(3))
    c.kill(3)
    c.healthy()
c.kill(2)
shutil.rmtree(c.disk(2))
shutil.copytree(TMP / "copy", c.disk(2))
c.start(2)
check(
    wait(lambda: c.call("GET", "/readyz", node=2)[0] == 200, 25),
    f"node 2 is not ready: {c.call('GET', '/readyz', node=2)[2]}",
)
