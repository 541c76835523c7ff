#!/usr/bin/env python3
"""If a graph is replaced while its next release waits in a draft, the changes list axioms that both releases have.

Expected: they keep their blank nodes, as they do if the releases are sent and published in turn.
The closure is right. Cause: a replacement is labelled when it enters the draft (ingest/src/labels.rs), and not when
it is published. See journal/what-drafts-still-cost.md.
"""

from rig import Cluster, check

cluster = Cluster(1, workers=1)
cluster.put("third?graph=x:g&replace=true&draft=night", "<x:a> <x:p> _:axiom .\n<x:a> <x:release> <x:3> .\n")
cluster.put("second?graph=x:g&replace=true", "<x:a> <x:p> _:axiom .\n")
cluster.run()
cluster.json("POST", "/drafts/night/publish")
changes = cluster.raw("GET", "/versions/latest/changes").decode()
check("_:" not in changes, f"an axiom that both releases have is among the changes: {changes}")
