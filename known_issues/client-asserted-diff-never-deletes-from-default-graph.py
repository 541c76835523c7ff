#!/usr/bin/env python3
"""`diff --asserted` adds to the default graph but deletes from <urn:tessera:unnamed>, so another store that follows it never deletes those triples.

Promised: it gives "the quads that were added and deleted, under the names in which they were written" (following-changes.md), as RDF Patch.
`export --asserted` is for loading into Jena and Oxigraph.
Happens: a triple of the unnamed graph is exported as `<s> <p> <o> .` and added as `A <s> <p> <o> .`, but deleted as
`D <s> <p> <o> <urn:tessera:unnamed> .`. To any other reader of RDF Patch that is a named graph, so the row does nothing, and the copy keeps
what was deleted, or erased, for ever. No page tells of this spelling.
Cause: query/diff/origins.rs:write_missing names the graph in deletions only, for tessera's own reader of patches.
"""

import rdflib
from connectors_rig import CONTROL
from rig import Cluster, check, file, scene

graph = ["--graph", "http://example.org/people"] if CONTROL else []
cluster = Cluster(1)
cluster.command("ingest", file("people.nt", '<e:ann> <e:phone> "555" .\n<e:ben> <e:phone> "777" .\n'), *graph)
cluster.run()
copy = rdflib.Dataset()
copy.parse(data=cluster.command("export", "--asserted").stdout, format="nquads")
scene(cluster.command("update", "DELETE WHERE { <e:ann> ?p ?o }").returncode == 0, "the update failed")
patch = cluster.command("diff", "--asserted").stdout
scene("<e:ann>" in patch, "the patch lacks the deletion")
copy.parse(data=patch, format="patch")
left = [str(subject) for subject, *_ in copy.quads()]
check(left == ["e:ben"], f"after the patch {patch.splitlines()[0]!r}, the copy in rdflib has {sorted(left)}")
