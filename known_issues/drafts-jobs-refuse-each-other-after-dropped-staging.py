#!/usr/bin/env python3
"""A live job has loaded the staging graph, and dropped it without a copy. Of the next two jobs in drafts, the second gets 409.

Expected (journal/bugs/drafts-sharing-a-staging-graph-refuse-each-other.md): both are published, since the graph has been copied from before.
Cause: `has_releases` (ingest/src/labels.rs) takes the dropped file for a release. CONTROL=1 leaves out that job.
"""

from known_rig import CONTROL, ok
from rig import Cluster, check, file

cluster = Cluster(1, workers=1, rules=["rdfs"])


def load(day, *options):
    path = file(f"{day}.ttl", f"<x:delivery> <x:day> {day} . <x:drug> <x:has> [ <x:dose> 1 ] .")
    ok(cluster, "ingest", "--replace", "--graph", "x:staging", path, *options)


load(1)
ok(cluster, "update", "COPY <x:staging> TO <x:first>")
if not CONTROL:
    load(2)
ok(cluster, "update", "DROP GRAPH <x:staging>")
load(3, "--draft", "drugs")
load(4, "--draft", "genes")
for job in ["drugs", "genes"]:
    ok(cluster, "update", "--draft", job, f"COPY <x:staging> TO <x:{job}>")
ok(cluster, "draft", "publish", "drugs")
done = cluster.command("draft", "publish", "genes")
check(done.returncode == 0, f"refused: {done.stderr.strip()}")
