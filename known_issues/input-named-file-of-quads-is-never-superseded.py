#!/usr/bin/env python3
"""A job replaces a graph by an unchanged file, and adds N-Quads under a nightly --id. Each earlier night's quads stay, with status 0.

Expected (loading.md; P10): the replacement takes the place of the files that were added with the same token, or is refused.
Cause: is_added_file takes a batch with a user's id and no --graph for an edit. By the code, that also hides it from may_be_step_before.
Not new with 03ae93b1. CONTROL=1 leaves out --id.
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


for night, donor in enumerate(["ben", "cy"]):
    done = cluster.command(*INGEST, "--replace", file("one.nt", rows("ann")))
    quads = file("two.nq", f"<x:{donor}> <x:consent> <x:given> <x:lab> .\n")
    ok(cluster, "ingest", quads, *([] if CONTROL else ["--id", f"lab-{night}"]))
    scene(donor in live(), "the night failed")
check(
    done.returncode != 0 or "ben" not in live(), f"the consent that the source retracted is live: {done.stderr.strip()}"
)
