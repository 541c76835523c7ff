#!/usr/bin/env python3
"""Deleting one triple from a clique that owl:hasKey has made costs the square of that clique, if the ontology has a property chain.

Promised: "A deletion costs at most about 2.5 rebuilds" (P176, runs.md), a clique does not cost its square (P13), and no single
triple stops all later versions (P253).

Instead: under `owl-rl`, 20,000 records of one person share a key. Each works for one company, which employs each, and
colleagueOf is the chain of those two. The first run, and any rebuild, take under a second. The night that deletes one record's key
derives all 400 million pairs of colleagueOf, only to merge them into one again: 2.5 billion with 50,000 records. No version comes
meanwhile, and the deletion never turns into a rebuild. With 6,000 records the night ends, after 40 times the first run's time,
and the closure's files have grown from 0.1 to 58 MB. CONTROL=1 asks for a rebuild in place of the night.

Cause: a key of owl:hasKey (or one that a subproperty derives) is no `Grounds`, so `leavers::divide` dissolves the clique, and
`Deletion::rederive` puts all its triples back under the members' own names. In a rebuild the chain's list is read a round after the
key has merged them. In a night the chain is ready at once, and fires in the same round as the key. `Program::rows_on_trial`
(engine/plan/program/waiting.rs) lets only rules wait whose pairs have to do with equality, and the `Allowance` does not count adding.
"""

import os
import time

from rig import Cluster, check, scene

RECORDS = 20_000
graph = """@prefix : <http://example.org/> . @prefix owl: <http://www.w3.org/2002/07/owl#> .
:Person owl:hasKey (:email) .
:colleagueOf owl:propertyChainAxiom (:worksFor :employs) .
""" + "".join(
    f':r{i} a :Person ; :email "ada@example.org" ; :worksFor :acme . :acme :employs :r{i} .\n' for i in range(RECORDS)
)
cluster = Cluster(1, ["owl-rl"])
cluster.put("base", graph, headers={"Content-Type": "text/turtle"})
began = time.time()
cluster.run()
first = time.time() - began
scene(first < 5, f"the first run took {first:.0f} s")

cluster.put(
    "night",
    'D <http://example.org/r4> <http://example.org/email> "ada@example.org" .\n',
    headers={"Content-Type": "application/rdf-patch"},
)
run = cluster.json("POST", "/runs" + ("?rebuild=true" if os.environ.get("CONTROL") else ""))["run"]
report = cluster.finished(run, seconds=max(20, 20 * first))
check(
    report,
    f"the first run took {first:.1f} s, but the night that deletes one triple has not ended after {max(20, 20 * first):.0f} s",
)
check(report["state"] == "published", f"the night ended as {report['state']}")
derived = sum(round["derived"] for round in report["rounds"])
check(derived < 100 * RECORDS, f"the night derived {derived} triples for a clique of {RECORDS}")
check(
    sum("colleagueOf> <" in line and "/r" in line for line in cluster.export(form="canonical")) == 4,
    "the closure is wrong",
)
