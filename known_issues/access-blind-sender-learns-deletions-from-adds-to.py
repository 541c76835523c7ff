#!/usr/bin/env python3
"""A sender that may write a graph but not read it learns, from the list of its batches, which of its rows others have deleted there.

Promised (P137): a token that is confined to a dataset gets the same answers whatever the other graphs hold.
What happens: after a purge, `GET /batches?adds-to=GRAPH` leaves out those of its batches whose rows a curator has deleted. The plain list hides just
that, since "what is left tells what others have deleted".
Cause: `list` (http/src/batches.rs) asks `adding_to`, which reads the rows that the purge has left, without minding `Caller::writes_unseen`.
CONTROL=1: the curator deletes nothing of the sender's in either cluster.
"""

import json

from known_rig import CONTROL, bearer, ok, secured
from rig import check


def listed(deleted, port):
    cluster, token = secured(workers=1, port=port, flags=["--purge-grace", "0s"])
    ok(cluster, "dataset", "create", "public", "--graphs", "x:public")
    site = bearer(token("site", "write", "--dataset", "public", "--graphs", "x:inbox"))
    for who in ("ann", "ben"):
        cluster.put(f"{who}?graph=x:inbox", f"<x:{who}> <x:enrolledIn> <x:trial> .\n", headers=site)
    cluster.put(
        "edit?graph=x:inbox",
        f"D <x:{deleted}> <x:enrolledIn> <x:trial> .\n",
        headers={"Content-Type": "application/rdf-patch"},
    )
    cluster.run()
    ok(cluster, "admin", "purge")
    status, _, body = cluster.call("GET", "/batches?adds-to=x:inbox", headers=site)
    return sorted(it["batch"] for it in json.loads(body)) if status == 200 else status


one, other = listed("nobody" if CONTROL else "ann", 7400), listed("nobody", 7500)
check(one == other, f"in two clusters that differ only in a hidden graph, the sender is shown {one} and {other}")
