#!/usr/bin/env python3
"""A correction of a person's address outlives that address, and a version is tagged. The correction is retired and purged, and the person erased.

Expected: the corrected street goes from the tag, or `erase` says that something may stay.
What happens: `erase` says "erased", and the tagged version still asserts the street, with nothing that links it to the person.
Cause: `erase` lists such corrections by the records of their batches, which a purge rewrites. CONTROL=1 passes `--drop-tags`.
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
ok(cluster, "tag", "paper")
ok(cluster, "corrections", "retire", "street")
# No kept version has the link to the old address any more.
for night in range(3):
    ok(cluster, "update", f"INSERT DATA {{ <x:ann> <x:seen> {night} }}")
ok(cluster, "admin", "purge", "--keep-tags")
said = ok(cluster, "erase", "<x:ben>", "--yes", "--grace", "0s", *["--drop-tags"] * CONTROL).stderr
tagged = cluster.command("export", "--version", "paper").stdout
check("erased:" not in said or "Main St" not in tagged, "a tag has an erased person's street")
