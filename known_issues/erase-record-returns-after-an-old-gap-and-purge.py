#!/usr/bin/env python3
"""A dump books a blank test on Ann, and a curator gives it to Ben. One night's dump lacks it, and some purge runs that day. The test
comes again, and is Ben's. Later Ben is erased, and the source sends the same dump as ever.

Promised: the person's records stay out.
What happens: `erase` says "erased", and the next night has Ben's finding back, as Ann's and under a new label. 0.6 keeps it out.
Likely cause: only the edit remembers the whole form, since the first purge did not find the structure in the head. After the gap the head
has it without the masked link. The erasure's purge (`at_purge`, with `memory_of(.., edits: false)`) remembers that cut form, which then
counts before the edit's, so the delivered structure matches nothing.
With CONTROL=1 there is no gap.
"""

from erasure_rig import CONTROL, asserted, erase, having, ok, owns, release, update
from rig import Cluster, check, scene

cluster = Cluster(1, ["rdfs"], workers=1)


def night(it, has=True):
    return release(
        cluster, "lab", ":ann :has [ :says 'canary' ] . " * has + f":ben :age 1 . :ann :age 2 . :night :is {it} ."
    )


owns(cluster, ":has")
night(1)
update(cluster, "WITH :lab DELETE { :ann :has ?r } INSERT { :ben :has ?r } WHERE { :ann :has ?r }")
night(2, CONTROL)
ok(cluster, "admin", "purge")
night(3)
scene(having(asserted(cluster), "<ben> <has>") and erase(cluster, "ben").returncode == 0, "erase")
night(4)
check(not (back := having(asserted(cluster), "_:")), f"Ben's erased finding is back: {back}")
