#!/usr/bin/env python3
"""A plate of blank wells, to which nothing links. A curator corrects Ann's value. Ben, who has the first well, is erased. Then the source
changes Cem's value.

Promised (guides/corrections.md): if the source changes a corrected structure, that is a conflict.
What happens: Ann has the wrong value again, and the correction says `applies`. 0.6 raises the conflict.
Cause: such a structure is known by one hook, its rarest value, which here is `:patient :ben`. The filter takes that row from every
successor, so `judge_structures` (closure/successors.rs) finds none.
With CONTROL=1 Dora is erased instead.
"""

from erasure_rig import CONTROL, H, erase, owns, release, update
from rig import Cluster, check, scene

cluster = Cluster(1, ["rdfs"], workers=1)


def well(who, value):
    return f"[ :patient :{who} ; :says '{value}' ]"


def night(value):
    return release(
        cluster,
        "lab",
        "_:plate :well " + ", ".join(map(well, ["ben", "ann", "cem", "dora"], ["b", "wrong", value, "d"])) + " .",
    )


owns(cluster, "^:patient")
night("c")
update(cluster, "WITH :lab DELETE { ?r :says 'wrong' } INSERT { ?r :says 'right' } WHERE { ?r :says 'wrong' }")
scene(erase(cluster, "dora" if CONTROL else "ben", "--unclear", "keep").returncode == 0, "erase")
night("c2")
is_wrong = cluster.select(f"PREFIX : <{H}> ASK {{ ?r :patient :ann ; :says 'wrong' }}")
check(
    not is_wrong or "conflict" in cluster.command("corrections").stdout,
    "Ann has the wrong value again, and no correction is in conflict",
)
