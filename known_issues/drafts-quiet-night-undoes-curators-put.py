#!/usr/bin/env python3
"""A curator saves a graph by PUT /store while the draft of a quiet night (replace and add) is open. Publishing the draft undoes that.

Expected (loading.md; nightly-job.md): a write to /store is an edit, and such a draft is refused if it would undo one.
Cause: check_repeats compares the repeat with the graph's last replacement, which is now the PUT, so it takes the file for changed.
Left by 03ae93b1. CONTROL=1 makes the same edit by an update.
"""

from known_rig import CONTROL, bearer, ok, secured
from rig import check, file, scene

cluster, token = secured(1, workers=1)
cluster.token, curator = token("job", "write"), token("curator", "write")
INGEST = ["ingest", "--graph", "x:lab"]


def rows(*names, verb=""):
    return "".join(f"{verb}<x:{it}> <x:consent> <x:given> .\n" for it in names)


def live():
    ok(cluster, "run")
    return sorted(row["s"][2:] for row in cluster.select("SELECT ?s { ?s <x:consent> <x:given> }"))


first = [*INGEST, "--draft", "night", "--replace", file("one.nt", rows("ann", "al"))]
second = [*INGEST, "--draft", "night", file("two.nt", rows("ben", "cy"))]
for step in first, second, ["draft", "publish", "night"]:
    ok(cluster, *step)
ok(cluster, *first)
ok(cluster, *second)
if CONTROL:
    ok(cluster, "update", "--token", curator, f"DELETE DATA {{ GRAPH <x:lab> {{ {rows('ann')} }} }}")
else:
    cluster.raw("PUT", "/store?graph=x:lab", rows("al", "ben", "cy"), headers=bearer(curator))
scene("ann" not in live(), "the edit failed")
done = cluster.command("draft", "publish", "night")
check("ann" not in live(), f"no file changed, and the publication undid the curator's edit. Status {done.returncode}")
