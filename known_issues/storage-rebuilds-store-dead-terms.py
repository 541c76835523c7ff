#!/usr/bin/env python3
"""Each rebuilt version stores the terms that no triple has any more.

Expected: a closure of one short triple takes next to no disk.
Cause: a term gets its id before anything knows whether its triple stays. See journal/dead-terms.md. CONTROL=1 purges.
"""

import os

from known_rig import CONTROL, ok
from rig import Cluster, check, file

c = Cluster(1, workers=1)
c.put("stays", "<x:a> <x:p> <x:b> .\n")
rows = [f'<x:a> <x:note> "{os.urandom(50_000).hex()}" .\n' for _ in range(50)]
ok(c, "ingest", file("there-and-back.rdfp", "".join(f"{sign} {row}" for sign in "AD" for row in rows)))
c.run()
if CONTROL:
    ok(c, "admin", "purge")
before = set((c.disk(0) / "files").iterdir())
c.run("?rebuild=true")
c.stop()
stored = sum(path.stat().st_size for path in set((c.disk(0) / "files").iterdir()) - before)
check(stored < 1_000_000, f"the rebuild of one triple has stored {stored:,} bytes")
