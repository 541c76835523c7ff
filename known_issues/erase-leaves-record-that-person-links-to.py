#!/usr/bin/env python3
"""A record with an IRI that the person links to keeps its triples unless a path names that link, and `erase` says "erased".

Expected: the command stops, or says "purged", as it does for a record that links to the person.
Cause: such an IRI may be a class or a diagnosis, so query/src/closure/mentions.rs passes over it. Paths follow only asserted triples.
CONTROL=1 gives the path in the direction of the data.
"""

from known_rig import CONTROL, ok
from rig import Cluster, check, file

DATA = """<x:gave> <http://www.w3.org/2002/07/owl#inverseOf> <x:donor> .
<x:ada> <x:gave> <x:tube> . <x:tube> <x:hospitalNumber> "4711" ."""
cluster = Cluster(1, workers=1)
ok(cluster, "ingest", file("bank.ttl", DATA))
ok(cluster, "admin", "owns", "<x:gave>" if CONTROL else "^<x:donor>")
done = cluster.command("erase", "--yes", "<x:ada>")
is_left = cluster.select("ASK { ?tube <x:hospitalNumber> ?number }")
check(
    not (is_left and "erased: no version" in done.stderr), "it says erased, and her tube still has her hospital number"
)
