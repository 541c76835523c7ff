#!/usr/bin/env python3
"""A release has half of a table twice, and lacks the other half. Its source may lose 5%.

Expected: it is refused, since it loses half of the triples with one predicate.
What happens: it is saved.
"""

from known_rig import ok
from rig import Cluster, check, file

cluster = Cluster(1, ["rdfs"])
halves = [
    file(f"half-{half}.nt", "".join(f'<x:s{half}-{i}> <x:tissue> "liver" .\n' for i in range(100))) for half in range(2)
]
release = ["ingest", "--replace", "--graph", "x:lab"]
ok(cluster, *release, *halves)
ok(cluster, "run")
ok(cluster, "admin", "expect", "x:lab", "--max-loss", "5%")
twice = [halves[0], file("copy.nt", halves[0].read_text())]
for options in [], ["--again"]:
    check(
        cluster.command(*release, *options, *twice).returncode != 0,
        f"a release that loses half of its triples was saved, with the options {options}",
    )
