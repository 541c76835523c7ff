#!/usr/bin/env python3
"""A node goes past its --memory if it is started with less than the waiting batches take, and no seed is up to say so.

Promised (docs/sizing.md): --memory covers the node.
Cause: it learns the catalog's size only from its seeds (node/src/ledger/backlog.rs), and loads its own files whole.
Here the records are as long as they may be, so that fewer will do.
"""
from concurrent.futures import ThreadPoolExecutor
from rig import *

MEMORY_MIB, BATCHES = 128, 30_000
cluster = Cluster(1, env={"TESSERA_MEMORY": "8GiB"})
options = f"?graph=x:{'g' * 2000}&imports=x:{'i' * 1900}"
with ThreadPoolExecutor(32) as pool:
    list(pool.map(lambda n: cluster.put(f"{n}{options}", ""), range(BATCHES)))
cluster.kill(0)
cluster.start(0, env={"TESSERA_MEMORY": f"{MEMORY_MIB}MiB"})
node = cluster.processes[0]
scene(wait(lambda: node.poll() is not None or cluster.call("GET", "/readyz")[0] == 200, 300), "the node did not come back")
size = 0 if node.poll() is not None else cluster.resident_mib(0)
check(size <= MEMORY_MIB, f"{BATCHES} batches took a node with --memory {MEMORY_MIB}MiB to {size} MiB")
