#!/usr/bin/env python3
"""`tessera backup` holds the records of all batches in its own memory, as `restore` and `salvage` do.

Expected: a long history needs no more memory than a short one, as on the nodes.
Cause: a backup's manifest is one JSON document, which is read and written whole. CONTROL=1 lets the history stay short.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from known_rig import CONTROL
from rig import TESSERA, TMP, Cluster, check, scene


def peak_mib():
    process = os.posix_spawn(TESSERA, [TESSERA, "backup", str(TMP / "backup"), "--url", c.url()], os.environ)
    _, status, usage = os.wait4(process, 0)
    scene(status == 0, "the backup failed")
    return usage.ru_maxrss // 1024


c, batches = Cluster(1, workers=1), 10 if CONTROL else 12_000
short = peak_mib()
with ThreadPoolExecutor(16) as pool:
    for _ in pool.map(lambda number: c.put(f"edit-{number}?graph=x:{'g' * 900}", ""), range(batches)):
        pass
long = max(peak_mib(), peak_mib())
check(long < short + 40, f"{batches:,} empty batches have raised the command's memory from {short} to {long} MiB")
