#!/usr/bin/env python3
"""An alias of an aggregate cannot be used later in the same SELECT, which SPARQL allows (18.2.4.4); and HAVING and ORDER BY take
a variable that is not grouped for unbound, where SPARQL samples it (18.2.4.1).

Still to be settled by the standard: MAX over a group with an unbound value, and a path of length zero from an absent term inside EXISTS.
"""
from rig import *

cluster = Cluster(1)
wrong = []
for query in [
    "SELECT (SUM(?n) AS ?a) (?a * 2 AS ?b) { VALUES ?n { 1 2 } }",
    "SELECT ?k { VALUES (?k ?n) { (1 5) } } GROUP BY ?k HAVING (?n = 5)",
]:
    status, _, body = cluster.query(query)
    if status != 200 and "HAVING" not in query or status == 200 and len(json.loads(body)["results"]["bindings"]) != 1:
        wrong.append(f"{query} gives {status} {body[-60:]}")
check(not wrong, "; ".join(wrong))
