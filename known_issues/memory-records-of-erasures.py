#!/usr/bin/env python3
"""The records of purges and erasures take the catalog ever further past its room.

Promised (docs/operations.md, "Memory"): --memory covers the node.
Instead: every purge adds the record of a version, of 1 KiB, and every erasure that of a batch too, of 5 KiB in all. They are
kept for good, and never refused, since a full catalog must not keep anybody's data from being erased.
Meanwhile: erase many terms with one command, and give the nodes more --memory when the catalog is full.
It takes some hundred thousand to matter. This shows that they add up, even if there is nothing to purge.
"""
from concurrent.futures import ThreadPoolExecutor
from rig import *

cluster = Cluster(1, env={"TESSERA_MEMORY": "256MiB"}, workers=1)


def weight():
    return int(cluster.raw("GET", "/metrics").decode().split("\ntessera_catalog_bytes ")[1].split()[0])


def finds_room(number):
    put = lambda: cluster.call("PUT", f"/batches/{number}?graph=x:{'g' * 2000}&imports=x:{'i' * 1900}", "")
    answer = wait(lambda: ((it := put())[0] in (200, 201) or b"the catalog is full" in it[2]) and it, 60)
    scene(answer, "a batch was neither saved nor refused")
    return answer[0] < 300


def purge():
    done = cluster.command("admin", "purge")
    scene(done.returncode == 0, f"a purge failed: {done.stderr[-300:]}")
    return weight()


cluster.put("first", "<x:a> <x:b> <x:c> .")
with ThreadPoolExecutor(16) as pool:
    scene(not all(list(pool.map(finds_room, range(2500)))), "the catalog did not fill up")
weights = [purge() for _ in range(4)]
check(weights[-1] <= weights[1], f"each purge adds {(weights[-1] - weights[1]) // 2} bytes to a catalog that is full")
print("ok")
