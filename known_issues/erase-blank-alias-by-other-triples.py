#!/usr/bin/env python3
"""A blank alias of an erased person comes again, and the rules would now equate it with her by other triples.

Expected: it stays out, as it does with the triples that it had at the erasure.
What happens: it is asserted, without a link to her, since her own key is gone.
Cause: the filter knows the triples of one proof, and runs no rules. CONTROL=1 sends those triples again.
"""

from known_rig import CONTROL, ok
from rig import Cluster, check, file

DATA = """@prefix owl: <http://www.w3.org/2002/07/owl#> . @prefix rdfs: <http://www.w3.org/2000/01/rdf-schema#> .
<x:Donor> owl:hasKey (<x:number>) . <x:Twin> rdfs:subClassOf <x:Donor> .
<x:ada> a <x:Donor> ; <x:number> 7 . [] a <x:%s> ; <x:number> 7 ; <x:name> "Ada" . <x:night> <x:is> %d ."""
cluster = Cluster(1, ["owl-rl"], workers=1)
release = ["ingest", "--replace", "--graph", "x:bank"]
ok(cluster, *release, file("1.ttl", DATA % ("Donor", 1)))
ok(cluster, "erase", "--yes", "--grace", "0s", "<x:ada>")
ok(cluster, *release, file("2.ttl", DATA % ("Donor" if CONTROL else "Twin", 2)))
ok(cluster, "run")
check(not cluster.select("ASK { ?who <x:name> 'Ada' }"), "Ada is back")
