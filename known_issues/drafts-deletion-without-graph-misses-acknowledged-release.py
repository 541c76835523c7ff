#!/usr/bin/env python3
"""A draft's `DELETE DATA` without a graph is published, and deletes nothing, if the triple's release was still waiting for its run.

A release is acknowledged. A curator then deletes one of its new triples in a new draft, and publishes that, without --force.
Promised: a deletion that names no graph masks the triple in each graph that then holds it, `--draft` works with each request, and updates that read are evaluated again at publication (spec/sources.md).
What happens: all three commands exit with 0, and the triple is asserted.
Cause (not traced): the deletion's graphs seem to be named from the draft's base, which lacks the waiting release, and publication does not count that as a read.
CONTROL=1: the same update goes to the live data.
"""

from rig import Cluster, check, file
from sources_rig import CONTROL, asserted, ok

cluster = Cluster(1, ["rdfs"], workers=1)
old, wrong = '<x:ann> <x:name> "Ann" .\n', '<x:ann> <x:finding> "wrong" .\n'
ok(cluster, "ingest", "--replace", "--graph", "x:ward", file("monday.nt", old))
ok(cluster, "run")
ok(cluster, "ingest", "--replace", "--graph", "x:ward", file("tuesday.nt", old + wrong))
ok(cluster, "update", f"DELETE DATA {{ {wrong} }}", *([] if CONTROL else ["--draft", "fix"]))
if CONTROL or cluster.command("draft", "publish", "fix").returncode == 0:
    ok(cluster, "run")
    check(
        not any("wrong" in it for it in asserted(cluster)),
        "the deletion came after the release, and was published, but the triple is asserted",
    )
