#!/usr/bin/env python3
"""Live writes wait, or get 503, for as long as a dataset takes to reason over a draft that is being published.

Expected: they wait only for a last short step, as they do if the draft changes no dataset.
Cause: a draft has no closures of datasets. They are made at its publication, with the log sealed
(catalog/src/drafts/publication.rs). Here slow rounds stand for a large draft.
"""

from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, check, scene, wait

cluster = Cluster(1, workers=1)
scene(cluster.command("dataset", "create", "part", "--graphs", "x:g").returncode == 0, "there is no dataset")
cluster.run()
cluster.put("drafted?graph=x:g&draft=night", "<x:a> <x:p> <x:o> .\n")
cluster.select("ASK {}", draft="night")
cluster.kill(0)
cluster.start(0, env={"TESSERA_FAILPOINTS": "worker-after-round=sleep:5000"})
cluster.healthy()

with ThreadPoolExecutor() as pool:
    publication = pool.submit(cluster.json, "POST", "/drafts/night/publish")
    scene(wait(lambda: "failpoint worker-after-round" in cluster.log(0), 60), "the dataset has had no run")
    live = cluster.put("live?graph=x:other", "<x:b> <x:p> <x:o> .\n")
    published = publication.result()["version"]
check(live["version"] <= published, "a write to another graph was not saved until the dataset's run had ended")
