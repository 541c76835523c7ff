#!/usr/bin/env python3
"""In Python, a dataset deletes the whole cluster's tags, a draft publishes other drafts, and a pinned version takes updates.

Promised: P310, a draft or a dataset reaches nothing beyond itself, and such a call raises InputError (python.md).
Happens: `cluster.dataset("public").tag("paper", delete=True)` deletes the tag that keeps the version of all graphs, which is in no backup.
`cluster.draft("mine").command("draft", "publish", "theirs")` publishes somebody else's draft.
`connect(version=1).command("update", ...)` changes the live data, although its `update()` is refused.
Cause: python/tessera/_cluster.py lets `tag` through in _BESIDE_DATASETS, and every `draft` command in Draft._run. `command` does not go by `_change`.
"""

import os
import subprocess
import sys

from known_rig import CONTROL, ok
from rig import Cluster, check, scene

cluster = Cluster(1, rules=["none"])
ok(cluster, "update", "INSERT DATA { GRAPH <x:donors> { <x:ann> a <x:Donor> } }")
ok(cluster, "tag", "paper")
ok(cluster, "dataset", "create", "public", "--graphs", "x:public")
cluster.run()
ok(cluster, "update", "--draft", "theirs", "INSERT DATA { <x:unchecked> a <x:Donor> }")
program = """
import sys, tessera
cluster = tessera.connect(sys.argv[1])
for call in [lambda: cluster.dataset("public").tag("paper", delete=True), lambda: cluster.draft("mine").command("draft", "publish", "theirs"),
             lambda: tessera.connect(sys.argv[1], version=2).command("update", "INSERT DATA { <x:pinned> a <x:Donor> }")][: int(sys.argv[2])]:
    try:
        call()
    except tessera.InputError:
        pass
"""
done = subprocess.run(
    [os.environ.get("TESSERA_PYTHON", sys.executable), "-c", program, cluster.url(), "0" if CONTROL else "3"],
    capture_output=True,
    text=True,
)
scene(done.returncode == 0, done.stderr[-300:])
tags, donors = cluster.json("GET", "/tags"), sorted(row["s"] for row in cluster.select("SELECT ?s { ?s a <x:Donor> }"))
check("paper" in tags and donors == ["x:ann"], f"the tags are {tags}, and the live donors {donors}")
