#!/usr/bin/env python3
"""Ann, a patient with a visit, was once booked as Ben's next of kin. The ward has dropped that link. Ben is erased with `--unclear erase`.

Promised: nobody else loses a row. (The reference does list such a node as unclear, and a live link has the same effect.)
What happens: Ann's own rows are purged, and each later night loses them again without a refusal. 0.6 leaves her alone.
Cause: `formerly_linked` (16594d52) spares a node only if it has the same link with somebody else, and not if a path of `admin owns`
begins at it, which a stored answer respects.
With CONTROL=1 there never was a link.
"""

from erasure_rig import CONTROL, asserted, erase, having, owns, release
from rig import Cluster, check, scene

cluster = Cluster(1, ["rdfs"], workers=1)
owns(cluster, "^:patient")
release(cluster, "lab", ":ann :allergy 'penicillin' . :visit :patient :ann . :ben :age 1 .")
release(cluster, "ward", ":night :is 1 ." + ("" if CONTROL else " :ann :nextOfKin :ben ."))
release(cluster, "ward", ":night :is 2 .")
scene(erase(cluster, "ben", "--unclear", "erase").returncode == 0, "erase")
release(cluster, "lab", ":ann :allergy 'penicillin' . :visit :patient :ann . :ben :age 2 .")
check(having(asserted(cluster), "penicillin"), "Ann has lost her allergy, and the night has not brought it back")
