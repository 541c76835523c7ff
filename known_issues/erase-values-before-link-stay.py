#!/usr/bin/env python3
"""After an erasure, one source sends the values of a new record, and only then another links that record to the person.

Expected: the values go, or nothing is saved.
What happens: the link stays out, and the values stay asserted until `erase` is repeated or their source sends a release.
Cause: the filter sifts what comes in, and deletes nothing that is there. CONTROL=1 repeats `erase`.
"""

from known_rig import CONTROL, ok
from rig import Cluster, check, file

cluster = Cluster(1, ["rdfs"], workers=1)
ward = '<x:ben> <x:name> "Ben" .\n<x:ann> <x:name> "Ann" .\n'


def release(graph, text):
    ok(cluster, "ingest", "--replace", "--graph", graph, file("release.nt", text))
    ok(cluster, "run")


ok(cluster, "admin", "owns", "^<x:patient>")
release("x:ward", ward)
ok(cluster, "erase", "<x:ben>", "--yes", "--grace", "0s")
release("x:lab", '<x:test1> <x:finding> "gout" .\n<x:test2> <x:finding> "none" .\n')
release("x:ward", ward + "<x:test1> <x:patient> <x:ben> .\n")
if CONTROL:
    ok(cluster, "erase", "<x:ben>", "--yes", "--grace", "0s")
check(not cluster.select("ASK { <x:test1> ?p ?o }"), "the values of an erased person's record are asserted")
