#!/usr/bin/env python3
"""A curator corrects a person's address. The source later sends another address, and then the person is erased.

Expected: the corrected street goes too, or `erase` says that something may stay.
What happens: `erase` says "erased", and the street stays asserted.
Cause: a correction outlives the record that it corrects, and `erase` follows only the links that are still asserted.
CONTROL=1 retires the correction first.
"""

from known_rig import CONTROL, ok
from rig import Cluster, check, file

cluster = Cluster(1, ["rdfs"], workers=1)


def release(street):
    text = f'<x:ben> <x:address> _:a .\n_:a <x:street> "{street}" .\n<x:ann> <x:age> "8" .\n'
    ok(cluster, "ingest", "--replace", "--graph", "x:lab", file("lab.nt", text))
    ok(cluster, "run")


ok(cluster, "admin", "owns", "<x:address>")
release("1 Mian St")
correction = (
    'WITH <x:lab> DELETE { ?a <x:street> ?old } INSERT { ?a <x:street> "1 Main St" } WHERE { ?a <x:street> ?old }'
)
ok(cluster, "update", "--id", "street", correction)
release("2 High St")
if CONTROL:
    ok(cluster, "corrections", "retire", "street")
said = ok(cluster, "erase", "<x:ben>", "--yes", "--grace", "0s").stderr
check(
    "erased:" not in said or not cluster.select("ASK { ?a <x:street> ?street }"),
    "an erased person's street is asserted",
)
