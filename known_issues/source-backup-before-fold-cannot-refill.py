#!/usr/bin/env python3
"""A backup has a release as its difference. The nodes then write that release whole, and lose every copy of it.

Promised: a backup that has a lost batch refills it.
Instead: the restore leaves it lost. A later backup, or the archive, refills it.
Cause: a refill copies the backup's chunks of one batch, and does not fold the backup's chain of releases.
With CONTROL=1 there is a backup after the fold.
"""

import json

from known_rig import CONTROL, lose_chunks, ok
from rig import TMP, Cluster, check, file, scene, wait

cluster = Cluster(1, flags=["--keep-named", "1s"], workers=1)


def rewritten() -> set[str]:
    batches = map(json.loads, ok(cluster, "batches", "--json").stdout.splitlines())
    return {it["batch"] for it in batches if (it.get("folded") or {}).get("is_rewritten")}


ok(cluster, "admin", "keep-versions", 2)
ok(cluster, "admin", "keep-changes", "0s")
for number in range(60):
    readings = file("lab.nt", "".join(f'<x:sensor> <x:read> "{number}-{i}" .\n' for i in range(7000)))
    ok(cluster, "ingest", "--replace", "--graph", "x:lab", "--id", f"night-{number}", readings)
    ok(cluster, "run")
    ok(cluster, "backup", TMP / f"backup-{number}")
    if wait(rewritten, 1, 0.5):
        break
scene(bool(rewritten()), "nothing was folded")
# Only the last backup can be from after the fold.
backup = TMP / f"backup-{number - 1}"
if CONTROL:
    ok(cluster, "backup", backup)
lose_chunks(cluster)
done = cluster.command("restore", backup)
lost = cluster.json("GET", "/status").get("lost_batches", {}).get("batches", [])
check(not rewritten() & set(lost), (done.stdout + done.stderr).strip())
