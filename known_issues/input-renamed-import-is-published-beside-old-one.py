#!/usr/bin/env python3
"""While curators are working, a release that moves to a new edition of an import is published with both editions.

Promised: P194, a release is saved whole or not at all; P240, its imports are parts of it; the brief: no wrong or partial closure is published.
Happens: the ontology imports a dated IRI, as OBO's do. Its next release imports the next date. Any update's run may come between the release and the
emptying of the old import, and so publishes a version with the axioms of both editions, and with facts that follow from neither release.
Followers get those facts, and a tag or an export of that version keeps them.
Cause: the release and its new imports are saved together, but the dropped import is emptied by a request of its own, some round trips later
(cli/commands/ingest/release.rs:try_release, dropped.rs).
CONTROL=1 has no curator.
"""

import threading
import time

from clients_rig import IMPORTS, TUBE, catalog, needed, release
from known_rig import CONTROL
from rig import Cluster, check, file

SUB = "<http://www.w3.org/2000/01/rdf-schema#subClassOf>"
cluster, is_over = Cluster(1, rules=["rdfs"]), threading.Event()
catalog({f"x:upper/{n}": f"upper{n}.ttl" for n in range(30)})


def curate(name):
    while not CONTROL and not is_over.is_set():
        cluster.update(f"INSERT DATA {{ <x:{name}> <x:note> {time.time_ns()} }}")


curators = [threading.Thread(target=curate, args=(name,), daemon=True) for name in "abc"]
[it.start() for it in curators]
for n in range(30):
    # Neither edition makes the tube Waste.
    file(f"upper{n}.ttl", f"<x:Plasma> {SUB} <x:Fluid> ." if n % 2 else f"<x:Fluid> {SUB} <x:Waste> .")
    needed(release(cluster, "onto", f"<x:onto> {IMPORTS} <x:upper/{n}> . {TUBE}"))
    cluster.run()
is_over.set()
[it.join() for it in curators]
wrong = []
for version in range(1, cluster.json("GET", "/versions/latest")["version"] + 1):
    rows = cluster.raw("GET", f"/versions/{version}/changes?since={version - 1}").decode().splitlines()
    wrong += [version for row in rows if row.startswith("A <x:tube>") and "<x:Waste>" in row]
check(not wrong, f"no release makes the tube Waste, but the versions {wrong} do")
