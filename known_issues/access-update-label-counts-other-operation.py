#!/usr/bin/env python3
"""The label of an update's blank node counts the nodes that another operation made in a hidden graph, if both write `_:b`. New with 1ac6a446.

Promised (P137): a confined token gets the same answers whatever the other graphs hold. No node here is in two graphs, so datasets.md has no exception.
Cause: the series of a labelled node in a constant graph goes by its label alone (query/src/sparql/update_rows.rs, new_nodes), and the operations
of a step share the counters. CONTROL=1 gives the second operation another label.
"""

from confined import token, with_a_study
from known_rig import CONTROL
from rig import check

UPDATE = """INSERT { GRAPH <x:clinic> { ?d <x:recall> _:b } } WHERE { GRAPH <x:clinic> { ?d <x:has> <x:hiv> } };
INSERT DATA { GRAPH <x:study> { <x:study> <x:review> _:%s } }""" % ("c" if CONTROL else "b")


def label(patients, port):
    cluster = with_a_study(port)
    cluster.put("clinic?graph=x:clinic", "".join(f"<x:d{n}> <x:has> <x:hiv> .\n" for n in range(patients)))
    cluster.raw(
        "POST", "/sparql", UPDATE, headers={"Content-Type": "application/sparql-update", "Tessera-Batch": "review"}
    )
    cluster.token = token("read", "--dataset", "study")
    return cluster.select("SELECT ?r { ?s <x:review> ?r }")[0]["r"]


one, other = label(3, 7400), label(41, 7500)
check(one == other, f"with 3 patients in the hidden graph the reader sees {one}, and with 41 {other}")
