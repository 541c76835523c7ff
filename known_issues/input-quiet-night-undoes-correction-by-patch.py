#!/usr/bin/env python3
"""A graph is loaded live and corrected by a patch, in one version. The first quiet night in a draft undoes the correction, with status 0.

Expected (loading.md): "For --replace --draft, an update, patch or PUT outside any draft is an edit, whoever sent it."
Cause: of_partial in resets/mod.rs takes the token's patch of the same version for a step, before it asks is_beside_draft, which also exempts that version.
New with 949350afd. CONTROL=1 has a run between the file and the patch.
"""

from known_rig import CONTROL, ok, secured
from rig import check, file, scene

cluster, token = secured(1, workers=1)
cluster.token = token("job", "write")
INGEST = ["ingest", "--graph", "x:lab"]
donors = file("donors.nt", "<x:ann> <x:consent> <x:given> .\n<x:ben> <x:consent> <x:given> .\n")


def live():
    ok(cluster, "run")
    return sorted(row["s"][2:] for row in cluster.select("SELECT ?s { ?s <x:consent> <x:given> }"))


ok(cluster, *INGEST, "--replace", donors)
if CONTROL:
    ok(cluster, "run")
ok(cluster, *INGEST, file("correction.rdfp", "D <x:ann> <x:consent> <x:given> .\n"))
scene(live() == ["ben"], "the correction failed")
ok(cluster, *INGEST, "--replace", "--draft", "night", donors)
ok(cluster, "draft", "publish", "night")
check(live() == ["ben"], "a quiet night in a draft has brought back a consent that a live patch deleted")
