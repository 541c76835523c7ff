#!/usr/bin/env python3
"""One regular expression in the data that is too large for a rule keeps every later batch from being published.

Promised (docs/promises.md): runs make progress.
Instead: each run fails, and quotes the pattern, until somebody deletes it. See journal/bugs/oversized-value-fails-every-run.md.
"""

from rig import Cluster, check, file

RULE = "{ ?x <x:name> ?n ; <x:pattern> ?p . ?n <http://www.w3.org/2000/10/swap/string#matches> ?p } => { ?x a <x:Match> } ."
cluster = Cluster(1, rules=[file("own.n3", RULE)])
cluster.put("pattern", '<x:a> <x:name> "a" .\n<x:a> <x:pattern> "((a{1000}){1000}){1000}" .\n')
cluster.put("other", "<x:b> <x:p> <x:c> .\n")
report = cluster.finished(cluster.json("POST", "/runs")["run"])
check(report["state"] == "published", f"a sound batch is not published: {report.get('error')}")
