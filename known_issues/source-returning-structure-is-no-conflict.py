#!/usr/bin/env python3
"""A curator corrects a value on a blank node. One release lacks that structure, and the next has it again.

Expected: the correction holds, or is listed as a conflict, as it is when the structure changes.
What happens: the old value is back under a new label, and the correction is listed as `applies`.
"""

import json

from known_rig import ok
from rig import Cluster, check, file

cluster = Cluster(1, ["rdfs"])
name, weight = '<x:ann> <x:name> "Ann" .\n', '<x:ann> <x:weight> _:w .\n_:w <x:value> "7" .\n'


def night(text):
    ok(cluster, "ingest", "--replace", "--graph", "x:lab", file("lab.nt", text))
    ok(cluster, "run")


night(name + weight)
ok(
    cluster,
    "update",
    'WITH <x:lab> DELETE { ?w <x:value> "7" } INSERT { ?w <x:value> "70" } WHERE { <x:ann> <x:weight> ?w }',
)
night(name)
night(name + weight)
values = [row["v"] for row in cluster.select("SELECT ?v { <x:ann> <x:weight>/<x:value> ?v }")]
state = json.loads(ok(cluster, "corrections", "--json").stdout)["state"]
check(values == ["70"] or state == "conflict", f"the weight is {values}, and the correction is listed as {state}")
