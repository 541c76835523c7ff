#!/usr/bin/env python3
"""Enough batches take every node past --memory.

Promised (docs/operations.md, "Memory"): --memory covers the node, and the catalog has a part of its third share.
Instead: the catalog keeps a record of each batch and version in memory, and nothing limits their number. A million updates take 2 to 3 GiB.
Here the records are as large as a writer may make them without using the share for long imports, so that fewer will do.
"""
from concurrent.futures import ThreadPoolExecutor
from rig import *

MEMORY_MIB = 512
cluster = Cluster(1, flags=["--memory", f"{MEMORY_MIB}MiB"])
options = f"?graph=x:{'g' * 2000}&imports=x:{'i' * 1900}"
with ThreadPoolExecutor(32) as pool:
    for start in range(0, 100_000, 2000):
        statuses = set(pool.map(lambda n: cluster.call("PUT", f"/batches/{n}{options}", "")[0], range(start, start + 2000)))
        scene(statuses <= {201, 503}, f"an upload gave one of {statuses}")
        size = min(time.sleep(0.2) or cluster.resident_mib() for _ in range(3))
        check(size <= MEMORY_MIB, f"{start + 2000} empty batches took a node with --memory {MEMORY_MIB}MiB to {size} MiB")
print(f"ok: {size} MiB")
