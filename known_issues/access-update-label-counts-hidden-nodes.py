#!/usr/bin/env python3
"""The label of a blank node that an update made tells how many it made before, in hidden graphs too.

Promised (docs/promises.md, 7): a confined token gets the same answers whatever the other graphs hold.
Cause: query/src/sparql/update_rows.rs numbers the new nodes through the whole update.
"""

from rig import Cluster, check


def label(hidden: int, port: int) -> str:
    cluster = Cluster(1, workers=1, port=port)
    update = "INSERT DATA { GRAPH <x:hidden> { " + "[] a <x:Case> . " * hidden + "} GRAPH <x:study> { [] a <x:Sum> } }"
    headers = {"Content-Type": "application/sparql-update", "Tessera-Batch": "delivery"}
    cluster.raw("POST", "/sparql", update, headers=headers)
    return str(cluster.select("SELECT ?s { ?s a <x:Sum> }")[0]["s"])


few, many = label(3, 7400), label(17, 7500)
check(few == many, f"with 3 and with 17 hidden cases, the study has {few} and {many}")
