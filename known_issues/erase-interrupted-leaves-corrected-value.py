#!/usr/bin/env python3
"""A value in Ben's blank test has been corrected. `erase` is killed after its block, a night comes, and `erase` is repeated.

Promised: `erase` takes "all that the filter has of the person, from an earlier or interrupted `erase`".
What happens: the night drops the test, and leaves the corrected value. The repeated `erase` exits with 0, lists it as an orphan that
nothing says whose it is, and leaves it live.
Likely cause: the search does not start from the labels that the first `erase` has put into the filter, or that has only the upper one.
With CONTROL=1 no night comes in between.
"""

from erasure_rig import CONTROL, asserted, erase, having, iri, owns, release, update
from rig import Cluster, check, scene, tessera

cluster = Cluster(1, ["rdfs"], workers=1)


def night(it):
    return release(cluster, "lab", f"[ :patient :ben ; :reading [ :value 'wrong' ] ] . :ann :age 2 . :night :is {it} .")


owns(cluster, "^:patient")
night(1)
update(cluster, "WITH :lab DELETE { ?r :value 'wrong' } INSERT { ?r :value 'canary' } WHERE { ?r :value 'wrong' }")
killed = tessera(
    "erase", iri("ben"), "--yes", env={"TESSERA_URL": cluster.url(), "TESSERA_FAILPOINTS": "erase-after-block=crash"}
)
scene(killed.returncode < 0, "erase was not killed")
CONTROL or night(2)
done = erase(cluster, "ben", "--unclear", "keep")
scene(done.returncode == 0, done.stderr[-300:])
check(not having(asserted(cluster), "canary"), "the repeated erase has left Ben's corrected value")
