#!/usr/bin/env python3
"""After `DELETE WHERE { GRAPH <g> { ?s ?p ?o } }`, the unchanged release brings every deleted triple back.

Expected: the deletion is an edit and stays, as it does when DELETE DATA names the same triples.
Cause: that update is saved as a CLEAR, which takes the graph from its source.
"""

from rig import Cluster, check, scene

cluster = Cluster(1, workers=1)
release = "<x:sample> <x:donor> <x:ann> .\n"
cluster.put("monday?graph=x:lab&replace=true", release)
cluster.run()
scene(cluster.update("DELETE WHERE { GRAPH <x:lab> { ?s ?p ?o } }")[0] == 200, "the update was refused")
cluster.put("tuesday?graph=x:lab&replace=true", release)
cluster.run()
check(not cluster.select("ASK { <x:sample> <x:donor> ?donor }"), "an unchanged release undid a DELETE WHERE")
