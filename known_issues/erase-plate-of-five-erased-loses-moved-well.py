#!/usr/bin/env python3
"""A plate of blank wells. Two patients are erased. A curator gives a well that is booked on p2 to p7, and corrects p8's value. Three more
patients are erased, p2 among them. The source sends the same plate as ever.

Promised: "A record that a curator has given to somebody else stays theirs, even if it is blank", and a structure keeps its corrections
while the source sends it unchanged.
What happens: p7 loses the well, and p8 has the wrong value again. Both corrections still say `applies`.
Cause: with over OWNERS_MAX (4) erased people, `earlier_states` (sieve/recognising.rs) tries only each one alone, so the remembered form
(without two, with three) is not found. No later purge has remembered a newer form.
With CONTROL=1 only two more are erased.
"""

from erasure_rig import CONTROL, H, erase, owns, release, update
from rig import Cluster, check, scene

cluster = Cluster(1, ["rdfs"], workers=1)
plate = "".join(f"_:plate :well [ :patient :p{it} ; :says 'v{it}' ] . " for it in range(9))


def night(it):
    return release(cluster, "lab", plate + f":night :is {it} .")


def gone(*all):
    return [scene(erase(cluster, f"p{it}", "--unclear", "keep").returncode == 0, "erase") for it in all]


owns(cluster, "^:patient")
night(1)
gone(0, 1)
night(2)
for old, new in [(":patient :p2", ":patient :p7"), (":says 'v8'", ":says 'fixed'")]:
    update(cluster, f"WITH :lab DELETE {{ ?r {old} }} INSERT {{ ?r {new} }} WHERE {{ ?r {old} }}")
gone(2, 3) if CONTROL else gone(2, 3, 4)
night(3)
rows = cluster.select(f"PREFIX : <{H}> SELECT * {{ ?r :patient ?who ; :says ?value VALUES ?who {{ :p7 :p8 }} }}")
found = sorted((it["who"][-2:], it["value"]) for it in rows)
check(found == [("p7", "v2"), ("p7", "v7"), ("p8", "fixed")], f"after an unchanged dump the living have {found}")
