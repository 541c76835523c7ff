#!/usr/bin/env python3
"""A class that a restriction passes along a long path costs two rounds for each edge, if the axiom is written with rdfs:subClassOf.

Promised: no small batch stops all later versions (P253). The engine's answer to long paths is to run ahead, so that "a path of a
million edges takes a few rounds and not a million" (engine/operators/join/ahead.rs).

Instead: with the usual way to write that axiom, `:Recalled rdfs:subClassOf [ owl:onProperty :next ; owl:allValuesFrom :Recalled ]`,
a path of 50,000 edges takes 100,000 rounds, and every second has a checkpoint. That is minutes on one node, and more on a cluster, in
which no other change is published. With CONTROL=1 the class is itself the restriction, and the run takes some 70 rounds and a second.

Cause: `Planner::plans_ahead` (engine/plan/planner.rs) takes only the rules with `Strategy::Plain`. rdfs9 is `Linear`, so running ahead
stops at each step through a superclass.
"""

import os

from rig import Cluster, check

EDGES = 50_000
restriction = "owl:onProperty :next ; owl:allValuesFrom :Recalled"
graph = "@prefix : <http://example.org/> . @prefix owl: <http://www.w3.org/2002/07/owl#> . @prefix rdfs: <http://www.w3.org/2000/01/rdf-schema#> .\n"
graph += (
    f":Recalled {restriction} .\n" if os.environ.get("CONTROL") else f":Recalled rdfs:subClassOf [ {restriction} ] .\n"
)
graph += ":lot0 a :Recalled .\n" + "".join(f":lot{i} :next :lot{i + 1} .\n" for i in range(EDGES))
cluster = Cluster(1, ["owl-horst"])
cluster.put("base", graph, headers={"Content-Type": "text/turtle"})
run = cluster.json("POST", "/runs")["run"]
cluster.finished(run, seconds=30)
report = cluster.json("GET", f"/runs/{run}")
check(
    report["state"] == "published",
    f"after 30 s, a run over {EDGES} triples is {report['state']}, in round {report['round']}",
)
check(
    cluster.select(f"ASK {{ <http://example.org/lot{EDGES}> a <http://example.org/Recalled> }}"),
    "the end of the path lacks its class",
)
