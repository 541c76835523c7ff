#!/usr/bin/env python3
"""A token that is confined to a dataset is told the id, and so the file's name, of a batch that has rows only for a hidden graph.

Promised (P137): a confined token gets the same answers whatever the other graphs hold, errors included. The record of a release hides its imports
outside the dataset (journal/confined-tokens.md).
What happens: it withdraws a release of its own graph, whose import went to a graph outside the dataset. The answer is a 404: "there is no batch
owl-imports-hiv-cohort.ttl-...". That names the hidden batch, and is the wrong status for a batch that the token has just been shown.
Cause: `withdraw` (http/src/batches.rs) calls `check_withdrawal` for each batch that goes along, and `Caller::batch` puts the unknown id into its refusal.
CONTROL=1 puts the import's graph into the dataset.
"""

from known_rig import CONTROL, PREFIXES, bearer, ok, secured
from rig import check, file, scene

cluster, token = secured(workers=1)
ok(cluster, "dataset", "create", "study", "--graphs", "x:study", *["x:cohort"] * CONTROL)
file(
    "in/catalog-v001.xml",
    '<catalog xmlns="urn:oasis:names:tc:entity:xmlns:xml:catalog"><uri name="x:cohort" uri="hiv-cohort.ttl"/></catalog>',
)
file("in/hiv-cohort.ttl", PREFIXES + "<x:cohort> a owl:Ontology .")
ok(
    cluster,
    "ingest",
    "--replace",
    "--graph",
    "x:study",
    "--id",
    "release",
    file("in/study.ttl", PREFIXES + "<x:study> a owl:Ontology; owl:imports <x:cohort> ."),
)
cluster.run()
guest = bearer(token("guest", "write", "--dataset", "study"))
scene(cluster.call("GET", "/batches/release", headers=guest)[0] == 200, "the token does not know the release")
status, _, body = cluster.call("DELETE", "/batches/release", headers=guest)
check(b"hiv-cohort" not in body, f"the confined token got {status}: {body.decode()}")
