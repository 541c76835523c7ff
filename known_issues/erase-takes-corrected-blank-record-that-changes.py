#!/usr/bin/env python3
"""A dump books a blank test on Ben, and a curator gives it to Ann. Ben is erased. The next dump adds a note to that test, still as Ben's.

Expected: Ann keeps her test, or the correction is in conflict, as it is without the erasure.
What happens: the release loses the test as a new record of Ben's, and the correction is only an orphan.
Cause: the filter knows a corrected structure by its whole form, and takes a changed one before its successors are looked for.
With CONTROL=1 the test comes unchanged.
"""

from known_rig import CONTROL, ok
from rig import Cluster, check, file

cluster = Cluster(1, ["rdfs"], workers=1)


def release(night: int, more: str) -> None:
    rows = f'[] <x:patient> <x:ben> ; <x:finding> "gout" {more}. <x:ben> <x:age> 7 . <x:night> <x:is> {night} .'
    ok(cluster, "ingest", "--replace", "--graph", "x:lab", file("dump.ttl", rows))
    ok(cluster, "run")


ok(cluster, "admin", "owns", "^<x:patient>")
release(1, "")
link = "?test <x:patient> <x:ben>"
ok(cluster, "update", f"WITH <x:lab> DELETE {{ {link} }} INSERT {{ ?test <x:patient> <x:ann> }} WHERE {{ {link} }}")
ok(cluster, "erase", "--yes", "--grace", "0s", "<x:ben>")
release(2, "" if CONTROL else '; <x:note> "confirmed" ')
is_kept = cluster.select("ASK { ?test <x:patient> <x:ann> ; <x:finding> 'gout' }")
check(is_kept or "CONFLICT" in cluster.command("corrections").stdout, "Ann has lost her test without a conflict")
