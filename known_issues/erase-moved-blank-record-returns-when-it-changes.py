#!/usr/bin/env python3
"""A dump books a blank test on Ann, and a curator gives it to Ben. Ben is erased. The next dump adds a note to that test, still as Ann's.

Promised: the person's records, old and new, stay out. A record with an IRI does.
What happens: Ben's erased finding is back, as Ann's. The correction is in conflict, but the release passes, and nothing says that erased data has come.
Cause: an erased blank record that only a correction had linked is known by its whole form alone. This is the mirror of
known_issues/erase-takes-corrected-blank-record-that-changes.py, and is not listed.
With CONTROL=1 the test comes unchanged.
"""

from erasure_rig import CONTROL, H, asserted, erase, having, ok, owns, release, turtle, update
from rig import Cluster, check, scene

cluster = Cluster(1, ["rdfs"], workers=1)


def dump(night, more):
    return f":ann :has [ :says 'canary' {more} ] . :ben :age 1 . :ann :age 2 . :night :is {night} ."


owns(cluster, ":has")
release(cluster, "lab", dump(1, ""))
update(cluster, "WITH :lab DELETE { :ann :has ?r } INSERT { :ben :has ?r } WHERE { :ann :has ?r }")
scene(erase(cluster, "ben").returncode == 0, "erase")
cluster.command("ingest", "--replace", "--graph", H + "lab", turtle(dump(2, "" if CONTROL else "; :note 1")))
ok(cluster, "run")
check(not having(asserted(cluster), "canary"), "Ben's erased finding is back, as Ann's")
