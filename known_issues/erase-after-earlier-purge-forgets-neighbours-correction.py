#!/usr/bin/env python3
"""Ann's well on a blank plate is corrected, and any purge follows. Later Ben is erased, and the source drops the rows of his well, as it is told to.

Promised: an erasure costs other patients no corrected blank node. What the filter leaves of the plate is the same as before.
What happens: Ann has the wrong value again, and the correction is in conflict.
Cause: only the first purge after an edit remembers the structure. `Memory::insert` (difference/memory.rs) skips one whose labels
are remembered, so no later purge records what the filter will leave.
With CONTROL=1 there is no earlier purge.
"""

from erasure_rig import CONTROL, H, erase, ok, owns, release, update
from rig import Cluster, check, scene

cluster = Cluster(1, ["rdfs"], workers=1)


def night(ben):
    return release(cluster, "lab", f"_:plate :well [ :patient :ann ; :says 'wrong' ], [ {ben} ] .")


owns(cluster, "^:patient")
night(":patient :ben ; :says 'b'")
update(cluster, "WITH :lab DELETE { ?r :says 'wrong' } INSERT { ?r :says 'right' } WHERE { ?r :says 'wrong' }")
CONTROL or ok(cluster, "admin", "purge")
scene(erase(cluster, "ben", "--unclear", "keep").returncode == 0, "erase")
night("")
check(cluster.select(f"PREFIX : <{H}> ASK {{ ?r :patient :ann ; :says 'right' }}"), "Ann has lost her corrected value")
