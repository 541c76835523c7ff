#!/usr/bin/env python3
"""A true retry of a batch that release 0.2 saved and partly purged gets 409.

Expected: the same id with the same content is a 200.
Cause: of the erased rows 0.2 left only a hash that other content can be made to have. See journal/bugs/colliding-terms.md.
"""

import json

from known_rig import ok
from rig import Cluster, check, wait

TEXT = "<x:ann> <x:p> <x:o> .\n"
old = Cluster(1)
old.put("release", TEXT)
ok(old, "erase", "--yes", "<x:ann>")
# The records, as 0.2 would have made them.
history = old.json("GET", "/admin/backup")
for batch in history["batches"]:
    batch["source"].pop("traces", None)
cluster = Cluster(1, port=7500)
restore = json.dumps({"backup": "old", "last_seen": 9, "history": history})
for batch in cluster.json("PUT", "/admin/restore", restore, headers={"Content-Type": "application/json"}):
    cluster.raw("PUT", f"/admin/restore/batches/{batch}", b"")
status = wait(lambda: (answer := cluster.call("PUT", "/batches/release", TEXT)[0]) not in (0, 503) and answer, 60)
check(status == 200, f"the retry got {status}")
