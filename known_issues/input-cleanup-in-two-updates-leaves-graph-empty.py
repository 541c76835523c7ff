#!/usr/bin/env python3
"""A job deletes its old data by a pattern, deletes its release's header, and loads its file. If that has not changed, the graph stays empty, with status 0.

Expected (loading.md): a file of which the same token's deletions by a pattern have left nothing is refused. Release 0.4 loaded it anew.
Cause: resets now skips a pattern that did not take the last of the file, and the one that did names its subject, so it is not looked at.
New with 03ae93b1. CONTROL=1 deletes the header first.
"""

from known_rig import CONTROL, ok, secured
from rig import check, file, scene

cluster, token = secured(1, workers=1)
cluster.token = token("job", "write")
INGEST = ["ingest", "--graph", "x:lab"]


def rows(*names, verb=""):
    return "".join(f"{verb}<x:{it}> <x:consent> <x:given> .\n" for it in names)


def live():
    ok(cluster, "run")
    return sorted(row["s"][2:] for row in cluster.select("SELECT ?s { ?s <x:consent> <x:given> }"))


cleanup = ["?s <x:consent> ?o", "<x:release> ?p ?o"]
donors = file("donors.nt", rows("ann", "ben") + "<x:release> <x:number> <x:1> .\n")
for night in range(2):
    for pattern in reversed(cleanup) if CONTROL else cleanup:
        ok(cluster, "update", f"DELETE WHERE {{ GRAPH <x:lab> {{ {pattern} }} }}")
    done = cluster.command(*INGEST, donors)
    scene(night or live(), "the first night failed")
check(done.returncode != 0 or live(), f"the job succeeded, and its graph is empty: {done.stderr.strip()}")
