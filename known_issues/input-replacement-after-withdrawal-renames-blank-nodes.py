#!/usr/bin/env python3
"""A bad release is withdrawn, and the mended one comes as that run is about to publish. Its unchanged blank nodes get new labels.

Promised (loading.md; P103): a structure that has not changed keeps its blank nodes, so it is in no `diff`. The closure is right.
Cause: `Uploads::labels` (ingest/src/labels.rs) reads the latest version and the waiting batches, but not what a waiting withdrawal brings back.
A pause before publication stands for a large closure. CONTROL=1 waits for that run to end.
"""

import time

from known_rig import CONTROL, ok
from rig import Cluster, check, scene

cluster = Cluster(1, workers=1, rules=["rdfs"], env={"TESSERA_FAILPOINTS": "before-publication=sleep:8000"})
good = "<x:drug> <x:has> _:b .\n_:b <x:dose> <x:one> .\n"
for name, text in ("good", good), ("bad", "<x:cut> <x:off> <x:here> .\n"):
    cluster.put(f"{name}?graph=x:lab&replace=true", text)
    ok(cluster, "run")
ok(cluster, "withdraw", "bad")
run = cluster.json("POST", "/runs")["run"]
time.sleep(3)
if CONTROL:
    cluster.finished(run)
cluster.put("mended?graph=x:lab&replace=true", good + "<x:new> <x:row> <x:here> .\n")
cluster.finished(run)
ok(cluster, "run")
before, after = (cluster.select("SELECT ?node { <x:drug> <x:has> ?node }", version=n) for n in (3, 4))
scene(before and after, "a version lacks the structure")
check(before == after, f"an unchanged blank node is {before} in version 3, and {after} in version 4")
