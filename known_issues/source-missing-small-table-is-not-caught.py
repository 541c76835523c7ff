#!/usr/bin/env python3
"""The nightly job's guide says that under its settings "a missing table is caught, however small". One of under 100 rows is not.

docs/guides/nightly-job.md sets `admin expect ... --max-loss 5%`. Here the laboratory's folder lacks its file of 40 withdrawals of
consent for one night. The night is published with status 0, and all 40 withdrawals are gone. With 140 rows it is refused (CONTROL=1).

Cause: a predicate or class under --min-triples (100) is not checked, even if it vanishes whole, and neither is the number of files.
"""

import os

from rig import TMP, Cluster, check, file, scene

cluster = Cluster(3, rules=["rdfs"])
scene(
    cluster.command("admin", "expect", "http://example.org/*", "--max-loss", "5%", "--every", "26h").returncode == 0,
    "admin expect",
)
file("lab/donors.nt", "".join(f'<x:d{i}> <x:name> "N{i}" .\n' for i in range(5000)))
withdrawals = file(
    "lab/withdrawals.nt",
    "".join(f'<x:d{i}> <x:withdrew> "2027-01-08" .\n' for i in range(140 if os.environ.get("CONTROL") else 40)),
)


def night(name):
    sent = cluster.command("ingest", "--draft", name, "--replace", "--graph", "http://example.org/lab", TMP / "lab")
    return sent.returncode or cluster.command("draft", "publish", name).returncode


scene(night("monday") == 0, "the first night")
withdrawals.unlink()
status = night("tuesday")
check(
    cluster.select("ASK { ?donor <x:withdrew> ?day }"),
    f"the night without its table of withdrawals exits with {status}, and they are all gone",
)
print("ok")
