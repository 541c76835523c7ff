#!/usr/bin/env python3
"""A follower that is up to date gets 410 at a purge, if a deletion was waiting for a run when the purge began.

Expected: the patch of the purge's version, as when only additions were waiting.
Cause: the version before is rebuilt from the purged batches, which no longer have what the deletion removed
(catalog/src/purge_step.rs).
"""

from rig import Cluster, check, scene

cluster = Cluster(1, workers=1)
cluster.put("facts", "<x:a> <x:p> <x:o> .\n<x:b> <x:p> <x:o> .\n")
version = cluster.run()["version"]
cluster.put("fix", "D <x:a> <x:p> <x:o> .\n", headers={"Content-Type": "application/rdf-patch"})
scene(cluster.command("admin", "purge").returncode == 0, "the purge failed")
followed = cluster.command("diff", "--since", version)
check(followed.returncode == 0, f"a follower of the version before the purge is told: {followed.stderr.strip()}")
