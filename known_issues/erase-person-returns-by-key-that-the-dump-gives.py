#!/usr/bin/env python3
"""An erased person returns under a new IRI that the same dump equates with them, by a key value that is newer than the erasure.

The health number is inverse functional. After Ben's erasure the hospital corrects his number, and has a second registration with that number.
Promised: a new IRI that "has their key" refuses the release (issue 85; reference/erasure.md: "an IRI with the person's value of an inverse functional property"), and the person stays out (P288).
What happens: `:ben :healthNumber "9"` is dropped, and `:p55` is published with his number, name and diagnosis. Repeating `erase` cannot find it, as the link is gone.
The same holds for everybody whom 0.6 has erased, even with the old number, although each dump shows the key.
Cause: writes/belonging/keys.rs knows only the keys that `erase` stored. A stopped row of the person by a predicate that is in keys is no lead.
CONTROL=1: the number is the one that he had when he was erased.
"""

from erasure_rig import CONTROL, H, asserted, erase, having, iri, ok, owns, release, turtle
from rig import Cluster, check, scene

cluster = Cluster(1, ["owl-rl"], workers=1)
owns(cluster, "^:patient")
ok(cluster, "ingest", "--graph", H + "ontology", turtle(":healthNumber a owl:InverseFunctionalProperty ."))
dump = ':ann :healthNumber "2" . :ben :name "Ben" ; :healthNumber "%s" . '
release(cluster, "ward", dump % 1)
scene(erase(cluster, "ben").returncode == 0, "erase failed")
number = 1 if CONTROL else 9
done = cluster.command(
    "ingest",
    "--replace",
    "--graph",
    H + "ward",
    turtle(dump % number + f':p55 :name "Ben" ; :healthNumber "{number}" . :v :patient :p55 ; :finding "HIV" .'),
)
scene(done.returncode == 0 or iri("p55") in done.stderr, done.stderr[-300:])
ok(cluster, "run")
back = having(asserted(cluster), "p55") + having(asserted(cluster), "HIV")
check(not back, f"the erased patient is back: {back}")
