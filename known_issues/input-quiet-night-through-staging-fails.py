#!/usr/bin/env python3
"""A job that replaces a staging graph by a dated file and then moves it fails on every night with unchanged content.

Promised (nightly-job.md: the job succeeds on a quiet night). 0.4 passes. Now the MOVE is a 400; nothing is lost.
Cause: cli/src/commands/ingest/ids.rs, in_force_under_another_name takes a file of a new name for in force, though an update has since emptied its graph.
With CONTROL=1 the second night's file differs.
"""

from clients_rig import holds, needed, release
from known_rig import CONTROL
from rig import Cluster, check

c = Cluster(1)
for day in (1, 2):
    said = needed(
        release(
            c,
            f"lab-2027-01-0{day}",
            f"<x:tube> <x:donor> <x:ann> ; <x:release> {day if CONTROL else 1} .",
            graph="x:staging",
        )
    ).stderr
    moved = c.command("update", "MOVE <x:staging> TO <x:lab>")
    check(moved.returncode == 0, f"night {day} failed: {moved.stderr}")
    check(
        holds(c, "GRAPH <x:lab> { <x:tube> <x:donor> <x:ann> }"),
        f"night {day} left <x:lab> empty with exit 0; ingest said: {said}",
    )
