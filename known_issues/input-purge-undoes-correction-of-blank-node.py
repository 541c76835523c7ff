#!/usr/bin/env python3
"""After a purge, the next release brings back a row with a blank node that an edit has deleted.

Expected: the deletion outlives the purge, as that of a row without blank nodes does.
Cause: a purge leaves of a deleted row only a hash, which covers its labels. The head's structure now lacks that row, so
the delivered one differs from it, and comes under new labels. See journal/difference.md.
CONTROL=1 does not purge.
"""

from known_rig import CONTROL, ok
from rig import Cluster, check, file

DATA = "<x:sample> <x:mass> [ <x:value> 7 ; <x:unit> <x:kg> ] . <x:night> <x:is> %d ."
cluster = Cluster(1, workers=1)
release = ["ingest", "--replace", "--graph", "x:bank"]
ok(cluster, *release, file("1.ttl", DATA % 1))
ok(cluster, "update", "WITH <x:bank> DELETE { ?it <x:value> 7 } INSERT { ?it <x:value> 70 } WHERE { ?it <x:value> 7 }")
ok(cluster, *(["run"] if CONTROL else ["admin", "purge"]))
ok(cluster, *release, file("2.ttl", DATA % 2))
ok(cluster, "run")
check(not cluster.select("ASK { ?it <x:value> 7 }"), "the value that was corrected is back")
