#!/usr/bin/env python3
"""After an erasure, one source has a new record of the person, and another has that record's values.

Expected: the record stays out, as the records do that `erase` found.
What happens: the first release loses the link, the second brings the values, and a repeated `erase` says "erased".
Cause: the filter follows paths within one release, and does not block the records that it finds there.
"""

from known_rig import ok
from rig import Cluster, check, file

cluster = Cluster(1, ["rdfs"])
ward = '<x:ben> <x:name> "Ben" .\n<x:ann> <x:name> "Ann" .\n'


def release(graph, text):
    ok(cluster, "ingest", "--replace", "--graph", graph, file("release.nt", text))
    ok(cluster, "run")


ok(cluster, "admin", "owns", "^<x:patient>")
release("x:ward", ward)
ok(cluster, "erase", "<x:ben>", "--yes", "--grace", "0s")
release("x:ward", ward + "<x:test1> <x:patient> <x:ben> .\n")
release("x:lab", '<x:test1> <x:finding> "gout" .\n<x:test2> <x:finding> "none" .\n')
check(
    not cluster.select("ASK { <x:test1> ?p ?o }"),
    "a record of the erased person has come in with another source's release",
)
