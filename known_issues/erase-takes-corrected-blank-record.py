#!/usr/bin/env python3
"""A dump books a test, which is a blank node, on Ben. A curator gives it to Ann. Ben is erased, and the dump comes again.

Expected: Ann keeps her test, as she does if it has an IRI.
What happens: the release loses it as a record of Ben's.
Cause: the correction names the node by its label, which the release gets only from the comparison, after the filter.
With CONTROL=1 the test has an IRI.
"""

from known_rig import CONTROL, ok
from rig import Cluster, check, file

TEST = "<x:test>" if CONTROL else "_:test"
cluster = Cluster(1, ["rdfs"], workers=1)


def release(night: int) -> None:
    rows = f'{TEST} <x:patient> <x:ben> ; <x:finding> "gout" . <x:ben> <x:age> 7 . <x:night> <x:is> {night} .'
    ok(cluster, "ingest", "--replace", "--graph", "x:lab", file("dump.ttl", rows))
    ok(cluster, "run")


ok(cluster, "admin", "owns", "^<x:patient>")
release(1)
link = "?test <x:patient> <x:ben>"
ok(cluster, "update", f"WITH <x:lab> DELETE {{ {link} }} INSERT {{ ?test <x:patient> <x:ann> }} WHERE {{ {link} }}")
ok(cluster, "erase", "--yes", "--grace", "0s", "<x:ben>")
release(2)
check(cluster.select("ASK { ?test <x:patient> <x:ann> ; <x:finding> 'gout' }"), "Ann has lost her test")
