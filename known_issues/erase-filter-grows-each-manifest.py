#!/usr/bin/env python3
"""A person with many records is erased, and the cluster is backed up.

Expected: a manifest lists batches and settings, so its size does not depend on the number of erased records.
What happens: it has 16 bytes for each, and so has the catalog. Many millions make both slow.
Cause: the filter's lists are settings, and not files. With CONTROL=1 the person has one record.
"""

from known_rig import CONTROL, ok
from rig import TMP, Cluster, check, file

RECORDS = 1 if CONTROL else 20_000
cluster = Cluster(1, ["rdfs"], workers=1)
ok(cluster, "admin", "owns", "^<x:patient>")
ok(cluster, "ingest", file("visits.nt", "".join(f"<x:visit{it}> <x:patient> <x:ben> .\n" for it in range(RECORDS))))
ok(cluster, "erase", "--yes", "--grace", "0s", "<x:ben>")
ok(cluster, "backup", TMP / "backup")
size = max(it.stat().st_size for it in (TMP / "backup" / "manifests").iterdir())
check(size < 100_000, f"the manifest of an empty cluster has {size} bytes")
