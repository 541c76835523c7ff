#!/usr/bin/env python3
"""A job adds tonight's file with --graph, and then its standing opt-outs, whose rows name their graph. From night 2 the opt-outs are passed over, with status 0.

Expected (loading.md): a patch that the same token has undone by an added file is refused. Release 0.4 applied it.
Cause: may_be_step_before wants the same --graph in both commands, although the cluster has compared the rows.
Left by 03ae93b1. CONTROL=1 gives the patch --graph too.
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


patch = file("optouts.rdfp", "D <x:ann> <x:consent> <x:given> <x:lab> .\n")
for donor in "ben", "cy":
    ok(cluster, *INGEST, file("tonight.nt", rows("ann", donor)))
    done = cluster.command(*(INGEST if CONTROL else ["ingest"]), patch)
    scene(donor == "cy" or live() == ["ben"], "the first night failed")
check(
    done.returncode != 0 or "ann" not in live(),
    f"the donor who opted out is live, with status 0: {done.stderr.strip()}",
)
