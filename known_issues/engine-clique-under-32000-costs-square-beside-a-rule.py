#!/usr/bin/env python3
"""A clique of 30,000 that an inverse functional key makes costs its square beside a rule that pairs things. One of 33,000 does not.

Promised: a clique does not cost its square (P13; the brief), and "a rule that would list very many pairs first waits for merges,
which may make those pairs one" (ARCHITECTURE.md).

Instead: 30,000 records share an inverse functional key, and work for one company. A user's rule says that those who work for one
company are colleagues, which in the closure is a single triple. The run derives 900 million first. With CONTROL=1 there are 33,000
records, and the run takes under a second.

Cause: `Worker::equate` (engine/worker/steps.rs) merges by a functional predicate in the loading round only if its delta is over
`round_cost_triples` (32,000). Below that, the key and the user's rule fire in the same round, and `Program::rows_on_trial`
(engine/plan/program/waiting.rs) does not let the rule wait, since it reads no predicate that leads to equality.
"""

import os

from rig import Cluster, check, file

RECORDS = 33_000 if os.environ.get("CONTROL") else 30_000
PREFIXES = "@prefix : <http://example.org/> . @prefix owl: <http://www.w3.org/2002/07/owl#> .\n"
rule = file(
    "colleagues.n3", PREFIXES + "{ ?a :worksFor ?company . ?b :worksFor ?company } => { ?a :colleagueOf ?b } .\n"
)
graph = PREFIXES + ":email a owl:InverseFunctionalProperty .\n"
graph += "".join(f':r{i} :email "ada@example.org" ; :worksFor :acme .\n' for i in range(RECORDS))
cluster = Cluster(1, ["owl-horst", rule])
cluster.put("base", graph, headers={"Content-Type": "text/turtle"})
report = cluster.finished(cluster.json("POST", "/runs")["run"], seconds=20)
check(report, f"a run over {2 * RECORDS + 1} triples, whose closure has {RECORDS + 4} lines, has not ended after 20 s")
check(report["state"] == "published", f"the run ended as {report['state']}")
derived = sum(round["derived"] for round in report["rounds"])
check(derived < 100 * RECORDS, f"the run derived {derived} triples for a clique of {RECORDS}")
check(sum("colleagueOf" in line for line in cluster.export(form="canonical")) == 1, "the closure is wrong")
