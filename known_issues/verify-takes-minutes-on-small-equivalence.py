#!/usr/bin/env python3
"""`tessera verify` takes minutes on a graph of 151 triples, if its property is symmetric and transitive.

Promised: `verify` passes a right version (P39), and "a proof usually takes under a second" (P314). It is the check that the
manual asks for after an upgrade or a restore.

Instead: 150 things are linked in a tree by a property that is symmetric and transitive, as skos:exactMatch is. The run takes a
tenth of a second, and the closure has 22,502 triples. `verify` has not ended after a minute. With 300 things, one `explain` takes
seconds, and even `--sample 50` takes over 150 s. With CONTROL=1 the property is only transitive.

Cause, as far as the code shows: the backward search (proof/search.rs) has as many derivations for each pair as the component has
members, and goes through its whole graph in each iteration. Only its 2^30 visits bound it, for each of the 1,000 sampled facts.
"""

import os
import random
import subprocess

from rig import Cluster, check

OWL, MATCH, draw = (
    "http://www.w3.org/2002/07/owl#",
    "<http://www.w3.org/2004/02/skos/core#exactMatch>",
    random.Random(1),
)
kinds = ["Transitive"] if os.environ.get("CONTROL") else ["Symmetric", "Transitive"]
graph = "".join(
    f"{MATCH} <http://www.w3.org/1999/02/22-rdf-syntax-ns#type> <{OWL}{kind}Property> .\n" for kind in kinds
)
graph += "".join(f"<urn:x:{i}> {MATCH} <urn:x:{draw.randrange(i)}> .\n" for i in range(1, 150))
cluster = Cluster(1, ["owl-horst"])
cluster.put("base", graph)
cluster.run()
try:
    done = cluster.command("verify", timeout=60)
except subprocess.TimeoutExpired:
    check(False, "verify has not ended after 60 s, on a graph of 151 triples")
check(done.returncode == 0, f"verify fails a right version: {done.stderr[-300:]}")
