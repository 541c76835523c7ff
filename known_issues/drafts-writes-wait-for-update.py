#!/usr/bin/env python3
"""Once a live write has overtaken a large draft that has a chain of over 64 updates, later ones wait for its whole run.

Expected: they wait only for a last short step, as they do with fewer updates, or if those do not read each other's changes.
Cause: each such update is tried again on the closure of the changes before it, and only 64 of those closures are kept from one
try to the next (http/src/draft_closures.rs). Here a pause in each try stands for a long run.
"""

from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, check, scene, wait

cluster = Cluster(1, workers=1, env={"TESSERA_FAILPOINTS": "draft-before-publication=sleep:6000"})
cluster.put("bulk?draft=night", "".join(f"<x:s{n}> <x:p> <x:o> .\n" for n in range(10_001)))
for _ in range(65):
    status, _, said = cluster.update("INSERT { <x:s1> <x:q> ?o } WHERE { <x:s1> <x:p>|<x:q> ?o }", draft="night")
    scene(status == 200, said)

with ThreadPoolExecutor() as pool:
    publication = pool.submit(cluster.json, "POST", "/drafts/night/publish")
    for tries in 1, 2, 3:
        scene(wait(lambda n=tries: cluster.log(0).count("failpoint draft-before") >= n, 60), f"no try {tries}")
        live = cluster.put(f"live-{tries}", f"<x:other> <x:r> <x:o{tries}> .\n")
    published = publication.result()["version"]
check(live["version"] < published, "a write that the update does not read was not saved until the draft was published")
