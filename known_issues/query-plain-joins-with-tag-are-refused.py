#!/usr/bin/env python3
"""Plain joins of LANG() with the data get 400 in forms that the documents say are answered.

Promised (docs/reference/sparql.md, "language tags"; the CHANGELOG sends upgraders to that list): case is ignored "in a join, OPTIONAL, MINUS or EXISTS of
a tag with the data". 400 comes "in an EXISTS within another, beside a SERVICE or a search, if a BIND gives the capitals, or if the tag is part of other text".
Instead: once the data has "en-GB", an OPTIONAL whose FILTER names the tag gets 400, and so does a tag that is joined with two patterns in turn.
Cause: query/sparql/compile/caseless.rs `for_join` leaves out a variable that the OPTIONAL's condition sees; and, it seems, the COALESCE that it
makes counts as a BIND that gives capitals at the next join.
CONTROL=1 has the data in lower case.
"""

import os

from rig import Cluster, check, scene

tag = "en-gb" if os.environ.get("CONTROL") else "en-GB"
cluster = Cluster(1, workers=1)
P = "PREFIX : <http://e/> "
scene(
    cluster.update(P + f"INSERT DATA {{ :doc :label 'tumour'@en-GB . :ann :speaks '{tag}' . :uk :code '{tag}' }}")[0]
    < 300,
    "no data",
)
refused = []
for pattern in ["OPTIONAL { ?who :speaks ?t FILTER(?t != 'de') }", "?who :speaks ?t OPTIONAL { ?where :code ?t }"]:
    status, _, body = cluster.query(P + f"SELECT ?who {{ :doc :label ?l BIND(LANG(?l) AS ?t) {pattern} }}")
    if status != 200 or b"http://e/ann" not in body:
        refused.append((pattern, status))
check(not refused, f"these are not answered: {refused}")
print("ok")
