#!/usr/bin/env python3
"""`admin expect --max-loss` does not see what a release loses by dropping an import. A guarded graph is emptied without --force.

Promised: P201, a release that loses more than --max-loss of a source, a predicate or a class is refused; P240, imports are parts of the release.
Happens: all graphs may lose 5%. A faulty export of the ontology lacks its `owl:imports`. It is taken with status 0, and the 500 axioms of <x:upper>,
71% of the release, are emptied. If the import's own file loses a fifth, that is refused.
Cause: the importer loses one row, and passes. The import is emptied by a later batch, `dropped-...` (cli/commands/ingest/dropped.rs), to which
the limit is not applied. Only the check for a tenth counts dropped imports (tenth.rs).
"""

from clients_rig import IMPORTS, needed, release, with_upper_ontology
from known_rig import CONTROL, ok
from rig import check, file


def axioms(count):
    return "".join(f"<x:C{n}> <http://www.w3.org/2000/01/rdf-schema#subClassOf> <x:Sample> .\n" for n in range(count))


own, importing = "".join(f"<x:tube{n}> a <x:C{n}> .\n" for n in range(200)), f"<x:onto> {IMPORTS} <x:upper> .\n"
cluster = with_upper_ontology()
file("upper.ttl", axioms(500))
needed(release(cluster, "onto", importing + own))
cluster.run()
ok(cluster, "admin", "expect", "x:*", "--max-loss", "5%")
if CONTROL:
    file("upper.ttl", axioms(400))
done = release(cluster, "onto", importing + own if CONTROL else own)
cluster.run()
left = cluster.select("SELECT (COUNT(*) AS ?n) { GRAPH <x:upper> { ?s ?p ?o } }")[0]["n"]
check(left == "500", f"<x:upper> may lose 5%, and has {left} of its 500 triples. ingest exited with {done.returncode}")
