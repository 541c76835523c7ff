#!/usr/bin/env python3
"""While a confined writer's triple makes a dataset fail whose own rules can give aliases, nobody in its graphs can be erased.

Expected: a confined token stops nobody.
Cause: only that dataset's closure could tell its aliases, so read/src/batches/mentions.rs refuses the erasure.
With CONTROL=1 the pattern is small enough to compile.
"""

from known_rig import CONTROL, bearer, ok, secured
from rig import check, file, scene

RULES = file(
    "f.n3",
    "{ ?f <x:pattern> ?p . ?t <x:name> ?n . ?n <http://www.w3.org/2000/10/swap/string#matches> ?p } => { ?f <x:finds> ?t } .",
)
BAD = "DATA { GRAPH <x:study> { <x:f> <x:pattern> '%s' } }" % ("kin" if CONTROL else "(.{1000}){1000}")
c, token = secured()
ok(c, "dataset", "create", "study", "--graphs", "x:study", "--rules", "owl-horst", "--rules", RULES)
ok(c, "update", "INSERT DATA { GRAPH <x:study> { <x:t> <x:name> 'kinase' . <x:ben> <x:bed> 1 } }")
ok(c, "update", "INSERT DATA { GRAPH <x:study> { <x:finds> a <http://www.w3.org/2002/07/owl#FunctionalProperty> } }")
hers = bearer(token("ann", "write", "--dataset", "study"), **{"Content-Type": "application/sparql-update"})
scene(c.call("POST", "/sparql", "INSERT " + BAD, headers=hers)[0] in (200, 202), "her update was not saved")
erased = c.command("erase", "--yes", "<x:ben>")
check(erased.returncode == 0, f"erase ended with {erased.returncode}: {erased.stderr[:120]}")
