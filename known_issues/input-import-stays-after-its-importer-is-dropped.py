#!/usr/bin/env python3
"""Dropping an ontology's graph leaves the graphs of its imports, and their axioms go on giving facts.

Promised: P240, an import's graph "is emptied once nothing imports it" (loading.md).
Happens: <x:onto> imports <x:upper>. After `DROP GRAPH <x:onto>` (or `DELETE /store`) no triple imports <x:upper>, yet it stays, through any
number of runs, and the laboratory's tube is still a Sample by its axiom. Nothing says so.
Cause: imports are emptied only by the command, at the end of a later `ingest --replace` of the importer's own graph
(cli/commands/ingest/dropped.rs), and by a withdrawal. A source that is dropped has no later release.
"""

from clients_rig import IMPORTS, TUBE, holds, needed, release, with_upper_ontology
from known_rig import CONTROL, ok
from rig import check, scene

cluster = with_upper_ontology()
needed(release(cluster, "onto", f"<x:onto> {IMPORTS} <x:upper> ."))
needed(release(cluster, "lab", TUBE))
cluster.run()
scene(holds(cluster, "<x:tube> a <x:Sample>"), "the import was not loaded")
if CONTROL:
    needed(release(cluster, "onto", "<x:onto> a <x:Retired> ."))
else:
    ok(cluster, "update", "DROP GRAPH <x:onto>")
needed(release(cluster, "lab", TUBE + " <x:tube2> a <x:Plasma> ."))
cluster.run()
scene(not holds(cluster, f"?any {IMPORTS} ?import"), "something still imports")
check(
    not holds(cluster, "GRAPH <x:upper> { ?s ?p ?o }"),
    "nothing imports <x:upper>, but its graph stays, and the tubes are Samples by it",
)
