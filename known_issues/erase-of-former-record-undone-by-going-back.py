#!/usr/bin/env python3
"""Going back a release brings an erased and purged person back with exit 0, if the source had already dropped her from its latest release.

Promised (loading.md: after an erasure such a file "is refused, since it might bring back what was erased"). 0.4 fails too.
Cause: cli/src/commands/ingest/repeat.rs, may_be_erasure looks for an erasure's patch, and `erase` has no triple to delete for a term that only old batches have.
With CONTROL=1 the latest release still has her.
"""

from clients_rig import holds, needed, release
from known_rig import CONTROL, ok
from rig import Cluster, check

c, HER = Cluster(1), "<x:ann> <x:has> <x:flu> ."
for text in ("<x:tube> <x:is> 1 . " + HER, "<x:tube> <x:is> 2 . " + (HER if CONTROL else "")):
    needed(release(c, "lab", text))
    c.run()
ok(c, "erase", "--yes", "<x:ann>")
done = release(c, "lab", "<x:tube> <x:is> 1 . " + HER)
c.run()
check(not holds(c, "<x:ann> ?p ?o"), f"she is published again; ingest ended with {done.returncode}: {done.stderr}")
