#!/usr/bin/env python3
"""Twelve releases of one size each replace all rows, and the closure's files grow with each.

Expected: they take at most what the three kept versions need.
Cause: a partition's dictionary keeps every term until a purge. See journal/smaller-stores.md. CONTROL=1 purges.
"""

import os

from known_rig import CONTROL, ok
from rig import Cluster, check, file

cluster = Cluster(1, workers=1)
ok(cluster, "admin", "keep-changes", "0s")
for _ in range(12):
    rows = "".join(f'<x:s{number}> <x:p> "{os.urandom(100).hex()}" .\n' for number in range(3000))
    ok(cluster, "ingest", "--replace", "--graph", "x:source", file("dump.nt", rows))
    ok(cluster, "run")
if CONTROL:
    ok(cluster, "admin", "purge")
cluster.stop()
contents = [path.read_bytes() for path in (cluster.disk(0) / "files").iterdir()]
stored = sum(len(content) for content in contents if not content.startswith(b"TSCH"))
check(stored < 6 * 3000 * 100, f"the closure of 300 kB of values takes {stored:,} bytes")
