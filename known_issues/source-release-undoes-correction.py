#!/usr/bin/env python3
"""A curator moves a specimen to the right donor. The source's next release differs in another line, and moves it back.

Expected: the correction outlives the release.
Cause: releases and edits share one order. See journal/edits-over-releases.md.
"""

from known_rig import ok
from rig import Cluster, check, file

cluster = Cluster(1, ["rdfs"])
release = "<x:s1> <x:donor> <x:wrong> .\n<x:s2> <x:donor> <x:other> .\n"
correction = "WITH <x:lab> DELETE { <x:s1> <x:donor> <x:wrong> } INSERT { <x:s1> <x:donor> <x:right> } WHERE {}"


def night(text):
    ok(cluster, "ingest", "--replace", "--graph", "x:lab", file("lab.nt", text))
    ok(cluster, "run")


night(release)
ok(cluster, "update", correction)
night(release + '<x:s2> <x:note> "haemolysed" .\n')
donors = [row["d"] for row in cluster.select("SELECT ?d { <x:s1> <x:donor> ?d }")]
check(donors == ["x:right"], f"after the next release the specimen's donors are {donors}")
