#!/usr/bin/env python3
"""A nightly job that loads into a draft fails on a night when no file has changed.

Expected: `draft publish` names the current version, as `tessera run` does when nothing is waiting.
Instead: it says that there is no such draft, and exits with an error. Nothing is lost.
Cause: a draft begins with its first change, and a batch that is already live is no change.
"""

from rig import Cluster, check, file, scene

cluster = Cluster(1, workers=1)
release = file("release.nt", "<x:a> <x:p> <x:o> .\n")


def night():
    loaded = cluster.command("ingest", release, "--draft", "night", "--graph", "x:g", "--replace")
    scene(loaded.returncode == 0, loaded.stderr[-300:])
    return cluster.command("draft", "publish", "night")


scene(night().returncode == 0, "the first night was not published")
again = night()
check(again.returncode == 0, f"a night without changes fails: {again.stderr.strip()}")
