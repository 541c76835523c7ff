#!/usr/bin/env python3
"""A node goes past its --memory if it is started with less than the batches that wait for a run already take.

Promised (docs/sizing.md): --memory covers the node.
Instead: a node takes a catalog of any size. Only what a member had when it last joined limits how many batches may wait.
Meanwhile: give all nodes the same --memory, or publish the batches with `tessera run`.
Here the records are as long as they may be, so that fewer will do.
"""
from concurrent.futures import ThreadPoolExecutor
from rig import *

MEMORY_MIB, STEP = 128, 10_000
small = {"TESSERA_MEMORY": f"{MEMORY_MIB}MiB"}
cluster = Cluster(4, env={"TESSERA_MEMORY": "8GiB"})
options = f"?graph=x:{'g' * 2000}&imports=x:{'i' * 1900}"
for start in range(0, 4 * STEP, STEP):
    cluster.kill(3)
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda n: cluster.put(f"{n}{options}", ""), range(start, start + STEP)))
    cluster.start(3, env=small)
    sizes = []
    is_ready = lambda: sizes.append(cluster.resident_mib(3)) or cluster.call("GET", "/readyz", node=3)[0] == 200
    scene(wait(lambda: is_ready() or max(sizes) > MEMORY_MIB, 300), "the node did not come back")
    size = max(*sizes, cluster.resident_mib(3))
    check(size <= MEMORY_MIB, f"{start + STEP} batches took a node with --memory {MEMORY_MIB}MiB to {size} MiB")
    cluster.kill(3)
    cluster.start(3)
    cluster.healthy()
    # This waits until the others know that it is large again.
    cluster.put(f"after-{start}", "")
print(f"ok: {size} MiB")
