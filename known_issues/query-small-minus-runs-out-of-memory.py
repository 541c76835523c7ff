#!/usr/bin/env python3
"""A query with 15,000 rows on 100,000 triples "needs more than 192 MiB of memory", if it has a `MINUS` with a range and the cluster has 64 partitions or more.

Promised: a query answers as SPARQL 1.1 would (P29), and joins may even be larger than the memory (docs/reference/sparql.md, "Heavy queries").
What happens: the stream is broken off, or the answer is 422. All its rows and tables together take a few MiB, and `plan=analyze` runs such a query to its end.
64 partitions are the default for 16 cores. Release 0.5 fails here too.
Cause: not found. The message is that of the sandbox, so the memory is really taken, and the budget does not count it.
The plan has `unless` around a hash join whose table begins with a `seek` (crates/query/src/sparql/evaluate/join.rs and stages/cut.rs).
CONTROL=1 has 8 partitions.
"""

import json
import os
import random

from rig import Cluster, check, scene

chance, size = random.Random(2), 120_000


def thing():
    return f"<http://e/n{chance.randrange(size // 6)}>"


def number():
    return f'"{chance.choice([7, chance.randrange(-size, size), chance.randrange(-size, size)])}"^^<http://www.w3.org/2001/XMLSchema#integer>'


def kind():
    return f"<http://e/C{int(chance.expovariate(1))}>"


shares = [
    (0.25, "http://e/p1", thing),
    (0.2, "http://e/p2", thing),
    (0.02, "http://e/few", thing),
    (0.18, "http://e/num", number),
    (0.195, "http://www.w3.org/1999/02/22-rdf-syntax-ns#type", kind),
]
cluster = Cluster(nodes=1, init=False)
scene(
    cluster.command("init", "--nodes", 1, "--partitions", 8 if os.environ.get("CONTROL") else 64).returncode == 0,
    "init failed",
)
cluster.healthy()
cluster.put(
    "data",
    "".join(
        f"{thing()} <{predicate}> {value()} .\n" for share, predicate, value in shares for _ in range(int(share * size))
    ),
)
cluster.run()
where = "{ ?s <http://e/p2> ?x MINUS { ?x <http://e/num> ?n FILTER(?n < 0) } ?x a ?class }"
count = int(cluster.select(f"SELECT (COUNT(*) AS ?rows) {where}")[0]["rows"])
status, _, body = cluster.query(f"SELECT * {where}")
reason = [line.split("problem=")[-1] for line in cluster.log(0).splitlines() if "breaking off" in line]
check(
    status == 200 and len(json.loads(body)["results"]["bindings"]) == count,
    f"a query of {count} rows ends with status {status or 'broken'}: {reason or body[:200]}",
)
