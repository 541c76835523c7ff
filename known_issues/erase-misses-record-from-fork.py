#!/usr/bin/env python3
"""A person is erased. The cluster goes on from an older disk, where a record of theirs gets a new value. Both histories are restored.

Expected: the repeated `erase` that the runbook asks for takes the value.
What happens: it says "erased", and the value stays asserted.
Cause: the first erasure has taken the link, and `erase` does not look for triples about the records that it has blocked.
CONTROL=1 erases the record by its name too.
"""

import shutil

from known_rig import CONTROL, ok
from rig import TMP, Cluster, check, file, scene, tessera

cluster = Cluster(1, ["rdfs"], workers=1)
ERASE = ["erase", "--yes", "--grace", "0s", "<x:ben>"]


def restart(meanwhile):
    cluster.stop()
    meanwhile()
    cluster.start(0)
    cluster.healthy()


ok(cluster, "admin", "owns", "^<x:patient>")
ok(cluster, "ingest", file("lab.nt", '<x:visit> <x:patient> <x:ben> .\n<x:ann> <x:age> "8" .\n'))
ok(cluster, "run")
restart(lambda: shutil.copytree(cluster.disk(0), TMP / "old"))
ok(cluster, *ERASE)
restart(lambda: (shutil.move(cluster.disk(0), TMP / "erased"), shutil.move(TMP / "old", cluster.disk(0))))
ok(cluster, "update", 'INSERT DATA { <x:visit> <x:finding> "gout" }')
cluster.stop()
salvaged = tessera("salvage", TMP / "erased", cluster.disk(0), "--partial", "--to", TMP / "backup")
scene(salvaged.returncode == 0, salvaged.stderr)

restored = Cluster(1, ["rdfs"], workers=1, port=7500)
ok(restored, "restore", TMP / "backup", "--last-seen", "9", "--keep-lost-batches")
said = ok(restored, *ERASE, *["<x:visit>"] * CONTROL).stderr
check("erased:" not in said or not restored.select("ASK { <x:visit> ?p ?o }"), "an erased person's finding is asserted")
