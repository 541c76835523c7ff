#!/usr/bin/env python3
"""A job sends two unchanged files to a draft (replace and add). Between the two, a curator deletes a triple of the second. Publishing brings it back.

Expected (loading.md): such a draft is refused if it would undo an edit that was made while it was open.
Cause: edit_since_drafted starts at each batch's own drafted_after. The edit does not touch the first file, and is older than the second.
Left by 03ae93b1. CONTROL=1 deletes after the second file.
"""

from known_rig import CONTROL, ok, secured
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
edit = ["update", "--token", curator, f"DELETE DATA {{ GRAPH <x:lab> {{ {rows('ben')} }} }}"]
for step in (first, second, edit) if CONTROL else (first, edit, second):
    cluster.command(*step)
scene("ben" not in live(), "the edit failed")
done = cluster.command("draft", "publish", "night")
check("ben" not in live(), f"no file changed, and the publication undid the curator's edit. Status {done.returncode}")
