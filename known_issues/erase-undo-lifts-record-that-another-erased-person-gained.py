#!/usr/bin/env python3
"""Lifting one person's block lets in the record of another, who is still erased.

Ben and Eve are erased, with `admin owns :address`. A source's patches give first him and then her the address `:home`. Ben's block is lifted.
Promised: `admin block --undo` "lifts all of that person's and nothing of another's".
What happens: the next patch publishes the rows of Eve's address. Her link was dropped, and a source of patches does not send it again.
Cause: writes/belonging/sighting.rs `may_lead` takes a row for done if its end is known as *anybody's*, so the record gets no entry for its second owner.
CONTROL=1: both links come in one patch.
"""

from erasure_rig import CONTROL, asserted, erase, having, iri, ok, owns, patch, release
from rig import Cluster, check, scene

cluster = Cluster(1, ["rdfs"], workers=1)
owns(cluster, ":address")
release(cluster, "register", ':ben :name "Ben" . :eve :name "Eve" . :ann :name "Ann" .')
scene(all(erase(cluster, it).returncode == 0 for it in ["ben", "eve"]), "erase failed")
links = ["A :ben :address :home", "A :eve :address :home"]
for rows in [links] if CONTROL else [[it] for it in links]:
    patch(cluster, "register", *rows)
ok(cluster, "admin", "block", "--undo", iri("ben"))
patch(cluster, "register", 'A :home :postcode "OX1"')
check(not having(asserted(cluster), "OX1"), "Eve is still erased, and her address has been published")
