#!/usr/bin/env python3
"""A blank node that only the user's rules show to be the person comes back with the next release. `erase` warns of that.

Expected: the person stays out.
Cause: a blank node has no name to block, and the filter runs no rules. It knows only keys that OWL declares for one property.
CONTROL=1 also erases the key that identifies her.
"""

from known_rig import CONTROL, ok
from rig import Cluster, check, file

DATA = """<x:ada> <x:number> <x:4711> . [] <x:former> <x:4711> ; <x:name> "Ada" . <x:night> <x:is> %d ."""
RULE = "{ ?a <x:number> ?n . ?b <x:former> ?n } => { ?a <http://www.w3.org/2002/07/owl#sameAs> ?b } ."
cluster = Cluster(1, workers=1)
ok(cluster, "admin", "rules", "owl-horst", file("same.n3", RULE))
release = ["ingest", "--replace", "--graph", "x:bank"]
ok(cluster, *release, file("1.ttl", DATA % 1))
ok(cluster, "erase", "--yes", "--unclear", "erase", "<x:ada>", *["<x:4711>"][:CONTROL])
ok(cluster, *release, file("2.ttl", DATA % 2))
ok(cluster, "run")
check(not cluster.select("ASK { ?who <x:name> 'Ada' }"), "Ada is back")
