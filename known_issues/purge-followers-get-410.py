#!/usr/bin/env python3
"""A follower that is up to date, but unknown to the nodes, gets 410 if it sleeps through a purge for which a deletion was waiting.

Expected: the patch of the purge's version, as when only additions were waiting.
Cause: that patch would quote what the purge must erase. See journal/bugs/purge-cut-off-followers.md.
"""

from rig import Cluster, check, scene

cluster = Cluster(1, workers=1)
cluster.put("facts", "<x:a> <x:p> <x:o> .\n<x:b> <x:p> <x:o> .\n")
version = cluster.run()["version"]
cluster.put("fix", "D <x:a> <x:p> <x:o> .\n", headers={"Content-Type": "application/rdf-patch"})
scene(cluster.command("admin", "purge").returncode == 0, "the purge failed")
followed = cluster.command("diff", "--since", version)
check(followed.returncode == 0, f"a follower of the version before the purge is told: {followed.stderr.strip()}")
