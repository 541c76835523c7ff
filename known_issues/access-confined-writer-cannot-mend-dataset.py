#!/usr/bin/env python3
"""A confined writer whose triple made her dataset fail cannot delete it by DELETE DATA, and until it is mended the administrator can erase nobody.

Promised (datasets.md: "Mend its data"; a confined token stops nobody). The 503 itself says "Delete the triple that is the cause".
Cause: http/src/update.rs opens the dataset's closure even for an update that reads nothing; read/src/batches/mentions.rs refuses every erasure.
With CONTROL=1 the pattern is small enough to compile.
"""

from known_rig import CONTROL, bearer, ok, secured
from rig import check, file, scene, wait

RULES = file(
    "f.n3",
    "{ ?f <x:pattern> ?p . ?t <x:name> ?n . ?n <http://www.w3.org/2000/10/swap/string#matches> ?p } => { ?f <x:finds> ?t } .",
)
BAD = "DATA { GRAPH <x:study> { <x:f> <x:pattern> '%s' } }" % ("kin" if CONTROL else "(.{1000}){1000}")
c, token = secured()
ok(c, "dataset", "create", "study", "--graphs", "x:study", "--rules", RULES)
ok(c, "update", "INSERT DATA { GRAPH <x:study> { <x:t> <x:name> 'kinase' } <x:ben> <x:bed> 1 }")
hers = bearer(token("ann", "write", "--dataset", "study"), **{"Content-Type": "application/sparql-update"})
scene(c.call("POST", "/sparql", "INSERT " + BAD, headers=hers)[0] in (200, 202), "her update was not saved")
mended = wait(lambda: c.call("POST", "/sparql", "DELETE " + BAD, headers=hers)[0] == 200, 5, 0.5)
erased = c.command("erase", "--yes", "<x:ben>")
check(mended, f"her DELETE DATA is a 503 for good; erase ended with {erased.returncode}: {erased.stderr[:120]}")
