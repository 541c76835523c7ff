#!/usr/bin/env python3
"""After `erase --no-purge`, an unchanged dump brings back the wrong value that a curator had corrected for another patient.

A plate is a structure of blank nodes with a well of Ben's and one of Ann's. Ann's value has been corrected from 500 to 5.00.
Promised: a structure that the source has not changed keeps its labels (P103), a correction outlives releases, and a purge changes no outcome (P193).
What happens: the next dump loses Ben's well to the filter, so the plate differs from the head's, and gets new labels. Ann has 500 again, and 5.00 hangs from nothing.
A night in a draft is refused for the conflict. With the purge, the correction holds.
Cause: the comparison (ingest/release) sifts the release but not the head. Only ingest/remembering.rs `at_purge` remembers a structure as the filter will leave it.
CONTROL=1 erases with the purge.
"""

from erasure_rig import CONTROL, erase, iri, owns, release, update
from rig import Cluster, check, scene

cluster = Cluster(1, ["rdfs"], workers=1)
owns(cluster, "^:patient")
dump = ':ben :number 1 . :ann :number 2 . :run :plate [ :well [ :patient :ben ; :potassium "4.1" ], [ :patient :ann ; :potassium "500" ] ] . '
release(cluster, "lab", dump)
update(
    cluster,
    'WITH :lab DELETE { ?well :potassium "500" } INSERT { ?well :potassium "5.00" } WHERE { ?well :potassium "500" }',
)
scene(erase(cluster, "ben", *([] if CONTROL else ["--no-purge"])).returncode == 0, "erase failed")
release(cluster, "lab", dump + ":cem :number 3 .")
values = [
    row["value"]
    for row in cluster.select(f"SELECT ?value {{ ?well {iri('patient')} {iri('ann')} ; {iri('potassium')} ?value }}")
]
check(values == ["5.00"], f"Ann's potassium was corrected to 5.00, and is now {values}")
