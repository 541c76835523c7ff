#!/usr/bin/env python3
"""Five releases differ in one triple each, and a rebuild loads all five.

Expected: a rebuild loads only the latest.
Cause: a release is a batch like any other, and only a purge drops what it has replaced.
"""

from known_rig import ok
from rig import Cluster, check, file

cluster = Cluster(1)
rows = "".join(f'<x:s{number}> <x:p> "{number}" .\n' for number in range(10_000))
for night in range(5):
    dump = file("dump.nt", f'{rows}<x:dump> <x:night> "{night}" .\n')
    ok(cluster, "ingest", "--replace", "--graph", "x:source", dump)
    ok(cluster, "run")
loaded = cluster.run("?rebuild=true")["rounds"][0]["derived"]
check(loaded < 15_000, f"a rebuild loaded {loaded} rows for 10,001 triples")
