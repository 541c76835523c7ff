#!/usr/bin/env python3
"""A file that an earlier erasure has noted is sent to a draft with --again, and superseded there. Ann is erased. Going back to the file brings her back.

Promised (loading.md): never applied anew without --again, even if only a draft had it.
Cause: the second note has the id of the first, so it is a retry, and `undone_by` finds the note older than the batch.
CONTROL=1 leaves out the first erasure.
"""

from known_rig import CONTROL, ok
from rig import Cluster, check, file

cluster = Cluster(1, workers=1)
ok(cluster, "update", "INSERT DATA { <x:zed> <x:has> <x:flu> }")
old, new = file("old.ttl", "<x:ann> <x:has> <x:gout> ."), file("new.ttl", "<x:cy> <x:has> <x:gout> .")
replace = ["ingest", "--replace", "--graph", "x:lab"]
for draft, person, end in [("a", "<x:zed>", "discard"), ("b", "<x:ann>", "publish")][CONTROL:]:
    ok(cluster, *replace, "--draft", draft, "--again", old)
    ok(cluster, *replace, "--draft", draft, new)
    ok(cluster, "erase", "--yes", "--no-purge", person)
    ok(cluster, "draft", end, draft)
cluster.command(*replace, old)
ok(cluster, "run")
check(not cluster.select("ASK { <x:ann> ?p ?o }"), "Ann is back")
