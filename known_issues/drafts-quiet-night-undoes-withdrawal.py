#!/usr/bin/env python3
"""An operator withdraws a job's second file while the draft of a quiet night (replace and add) is open. Publishing brings that file back.

Expected (loading.md): a withdrawal is final, unless the content is sent under a new --id, and such a draft undoes no edit.
Cause: check_repeats looks only at later batches, and not at withdrawals of the batches that the draft repeats.
Left by 03ae93b1. CONTROL=1 withdraws before the draft is opened.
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


first = [*INGEST, "--draft", "night", "--replace", file("one.nt", rows("ann", "al"))]
second = [*INGEST, "--draft", "night", file("two.nt", rows("ben", "cy"))]
for step in first, second, ["draft", "publish", "night"]:
    ok(cluster, *step)
batch = ok(cluster, *INGEST, second[-1]).stdout.split("as batch ")[1].split(",")[0]
withdraw = ["withdraw", batch, "--token", token("operator", "admin")]
for step in (withdraw, first, second) if CONTROL else (first, second, withdraw):
    cluster.command(*step)
scene("ben" not in live(), "the withdrawal failed")
done = cluster.command("draft", "publish", "night")
check("ben" not in live(), f"no file changed, and the publication undid the withdrawal. Status {done.returncode}")
