#!/usr/bin/env python3
"""If one release of an ontology lacks an import, the curators' deletions in that import are ended. The wrong axiom returns with the import.

Promised: "An edit outlives releases. Only a source's first release, or `--replace --again`, ends the edits" (loading.md); P240, the import is
part of the ontology's release.
Happens: a curator deletes a wrong axiom from the import <x:upper>. The publisher's next release lacks the `owl:imports`, and the one after has
it again. The wrong axiom is back, with what follows from it, `tessera corrections` is empty, and no command has warned of either.
The same deletion of a row of the ontology's own graph outlives a release that lacks that row.
Cause: the batch `dropped-...` (cli/commands/ingest/dropped.rs) takes the graph from its source, so the import's return is a first release,
which ends all edits. The guard against overwriting edits (release.rs:plan, `by_hand`) sees only additions.
"""

from clients_rig import IMPORTS, TUBE, UPPER, holds, needed, release, with_upper_ontology
from known_rig import CONTROL, ok
from rig import check, file, scene

WRONG = "<x:Plasma> <http://www.w3.org/2000/01/rdf-schema#subClassOf> <x:Waste> ."
cluster = with_upper_ontology()
file("upper.ttl", UPPER + WRONG)
importing = f"<x:onto> {IMPORTS} <x:upper> . {TUBE}"
needed(release(cluster, "onto", importing))
ok(cluster, "update", f"DELETE DATA {{ GRAPH <x:upper> {{ {WRONG} }} }}", "--reason", "plasma is no waste")
scene(not holds(cluster, "<x:tube> a <x:Waste>"), "the correction had no effect")
for text in (
    importing + " <x:onto> <x:edition> 2 ." if CONTROL else TUBE + " <x:onto> <x:edition> 2 .",
    importing + " <x:onto> <x:edition> 3 .",
):
    needed(release(cluster, "onto", text))
    cluster.run()
scene(holds(cluster, "<x:tube> a <x:Sample>"), "the import is not back")
check(not holds(cluster, "<x:tube> a <x:Waste>"), "the axiom that a curator had deleted is back, and the tube is Waste")
