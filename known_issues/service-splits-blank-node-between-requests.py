#!/usr/bin/env python3
"""One blank node of a `SERVICE` becomes several once more than 200 rows are joined, so COUNT(DISTINCT) and GROUP BY are wrong, with 200.

Promised: a query answers as SPARQL 1.1 would, where a SERVICE is evaluated once, and a blank node of its solutions is one node.
Instead: 1,000 donors that all have the same site, a blank node, have several sites. docs/reference/sparql.md says only "a new one in each answer".
Cause: `join_batch` in crates/query/src/sparql/evaluate/service.rs sends 200 rows to a request, and `ask` gives new labels to each answer.
Mend: fetch the whole pattern once, or fail, if a second answer has blank nodes. With CONTROL=1 the site has an IRI.
"""

from known_rig import CONTROL
from rig import Cluster, check

registry = Cluster(1, port=7500)
endpoint = registry.url() + "/sparql"
cluster = Cluster(1, flags=["--allow-service", endpoint])
registry.update(
    "INSERT DATA {{ {} }}".format(
        "".join(f"<x:d{at}> <x:site> {'<x:site1>' if CONTROL else '_:site'} . " for at in range(1000))
    )
)
cluster.update("INSERT DATA {{ {} }}".format("".join(f"<x:d{at}> a <x:Donor> . " for at in range(1000))))
query = f"SELECT (COUNT(*) AS ?n) {{ ?d a <x:Donor> SERVICE <{endpoint}> {{ ?d <x:site> ?site }} }} GROUP BY ?site"
if cluster.query(query)[0] not in (422, 424):
    groups = [row["n"] for row in cluster.select(query)]
    check(groups == ["1000"], f"one site has all 1,000 donors, but the groups have {groups}")
