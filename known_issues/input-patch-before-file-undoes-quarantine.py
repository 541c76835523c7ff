#!/usr/bin/env python3
"""A curator drops a graph. The job `ingest tonight.rdfp donors.nt` loads all of the unchanged donors.nt again, with status 0.

Expected (loading.md): a file is refused if a token with another name has emptied its graph.
Cause: if an earlier file of the command deletes one of its triples, is_due_again no longer looks at the resets, even the doubtful ones.
New with 03ae93b1. CONTROL=1 has the patch delete a triple that the file lacks.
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


def night(retracted):
    return cluster.command(
        *INGEST, file("tonight.rdfp", rows(retracted, verb="D ")), file("donors.nt", rows("ann", "ben"))
    )


night("cy")
scene(live() == ["ann", "ben"], "the first night failed")
ok(cluster, "update", "--token", curator, "DROP GRAPH <x:lab>")
done = night("dora" if CONTROL else "ann")
check(
    "ben" not in live(),
    f"the graph that a curator dropped is live again. Status {done.returncode}: {done.stderr.strip()}",
)
