#!/usr/bin/env python3
"""If the first file of a job (replace and add) has any blank node, the draft of a quiet night undoes an edit that was made while it was open.

Expected (loading.md): such a draft is refused.
Cause: check_repeats knows an unchanged file by its content_hash, and that differs from repeat to repeat if the file has a blank node.
Left by 03ae93b1. CONTROL=1 has an IRI in place of the blank node.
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


axiom = f"<x:Sample> <x:subClassOf> {'<x:b>' if CONTROL else '_:b'} .\n"
first = [*INGEST, "--draft", "night", "--replace", file("one.nt", rows("ann", "al") + axiom)]
second = [*INGEST, "--draft", "night", file("two.nt", rows("ben", "cy"))]
for step in first, second, ["draft", "publish", "night"]:
    ok(cluster, *step)
ok(cluster, *first)
ok(cluster, *second)
ok(cluster, "update", "--token", curator, f"DELETE DATA {{ GRAPH <x:lab> {{ {rows('ann')} }} }}")
scene("ann" not in live(), "the edit failed")
done = cluster.command("draft", "publish", "night")
check("ann" not in live(), f"no file changed, and the publication undid the curator's edit. Status {done.returncode}")
