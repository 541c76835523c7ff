#!/usr/bin/env python3
"""After Ben's erasure the ward corrects his inverse functional health number. Another source then has it under a new IRI.

Expected: that release is refused, as it is if it has Ben's row itself, or the number that he had when he was erased.
What happens: the new IRI is published with his number, name and diagnosis. So it is with any number of those whom 0.6 has erased.
Cause: only `erase` records keys. A release's own key of the person counts in that release alone.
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
release(cluster, "ward", dump % number)
done = cluster.command(
    "ingest",
    "--replace",
    "--graph",
    H + "lab",
    turtle(f':p55 :name "Ben" ; :healthNumber "{number}" . :v :patient :p55 ; :finding "HIV" .'),
)
scene(done.returncode == 0 or iri("p55") in done.stderr, done.stderr[-300:])
ok(cluster, "run")
back = having(asserted(cluster), "p55") + having(asserted(cluster), "HIV")
check(not back, f"the erased patient is back: {back}")
