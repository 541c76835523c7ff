#!/usr/bin/env python3
"""A draft replaces one graph and adds a file to another. After a purge that file goes live too, and a triple of it is deleted. Publishing brings that back.

Expected (drafts.md): the draft's copy is applied only if an earlier change of the draft may undo it. A replacement of another graph cannot.
Cause: a purge erases which graphs an addition or a patch reaches, so `may_clash_with` takes it to reach all. CONTROL=1 does not purge.
"""

from known_rig import CONTROL, ok
from rig import Cluster, check, file

cluster = Cluster(1, workers=1, rules=["rdfs"])
ok(
    cluster,
    "ingest",
    "--draft",
    "work",
    "--replace",
    "--graph",
    "x:notes",
    file("notes.ttl", "<x:note> <x:is> <x:here> ."),
)
release = ["ingest", "--graph", "x:lab", file("release.ttl", "<x:ann> <x:has> <x:flu> . <x:ben> <x:has> <x:gout> .")]
ok(cluster, *release, "--draft", "work")
if not CONTROL:
    ok(cluster, "admin", "purge")
ok(cluster, *release)
ok(cluster, "update", "DELETE DATA { GRAPH <x:lab> { <x:ben> <x:has> <x:gout> } }")
ok(cluster, "draft", "publish", "work")
check(not cluster.select("ASK { <x:ben> ?p <x:gout> }"), "the publication has undone a live deletion")
