#!/usr/bin/env python3
"""A blank node that only rules show to be the person is erased, and comes back with the next release. `erase` warns of that.

Expected: the person stays out.
Cause: a blank node has no name to block, and ingest/src/sieve follows only the `owl:sameAs` that a release itself has.
CONTROL=1 also erases the key that identifies her.
"""

from known_rig import CONTROL, ok
from rig import Cluster, check, file

DATA = """<x:number> a <http://www.w3.org/2002/07/owl#InverseFunctionalProperty> .
<x:ada> <x:number> <x:4711> . [] <x:number> <x:4711> ; <x:name> "Ada" . <x:night> <x:is> %d ."""
cluster = Cluster(1, workers=1)
release = ["ingest", "--replace", "--graph", "x:bank"]
ok(cluster, *release, file("1.ttl", DATA % 1))
ok(cluster, "erase", "--yes", "--unclear", "erase", "<x:ada>", *["<x:4711>"][:CONTROL])
ok(cluster, *release, file("2.ttl", DATA % 2))
ok(cluster, "run")
check(not cluster.select("ASK { ?who <x:name> 'Ada' }"), "Ada is back")
