#!/usr/bin/env python3
"""One number of over 1,100 digits makes a rule's SUM vanish in silence, where the same query is refused.

Promised (docs/reference/sparql.md, "Expressions", for queries and `.srl` rules): "Integers and decimals never overflow". A limit gives a 422, or fails the run.
Instead: the run publishes a version without the total, and neither it nor its report says so.
Cause: in a rule, a number that is too long is an error of that solution (journal/bugs/searches-times-and-numbers.md).
"""

import sys

from known_rig import CONTROL
from rig import Cluster, check, file, scene

rule = file(
    "stock.srl",
    "RULE { <x:biobank> <x:stock> ?total } WHERE { GROUP { ?sample <x:volume> ?volume } [ ?total := SUM(?volume) ] }",
)
c = Cluster(1, rules=[rule], workers=1)
data = file("samples.ttl", f"<x:a> <x:volume> 5 . <x:b> <x:volume> {'9' * (1000 if CONTROL else 1200)} .")
if c.command("ingest", data).returncode != 0 or (run := c.command("run")).returncode != 0:
    scene(not CONTROL, "the data was refused")
    sys.exit(0)
check(
    c.select("ASK { <x:biobank> <x:stock> ?total }") or "digits" in run.stdout + run.stderr,
    "the run succeeded, and its version has no total",
)
