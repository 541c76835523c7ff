#!/usr/bin/env python3
"""A long number that no rule's body matches is published without a word, and later makes every purge and rebuild of that same input fail.

Promised (docs/reference/sparql-rl.md): "the same input gives the same result". That page allows a run to fail for such a number, but not that
the input of a published version cannot be computed again. Before f1629b97 the purge succeeded.
Instead: `tessera erase` of somebody else fails, and its error names neither the rule nor the triple.
Cause: since f1629b97 arithmetic can fail a run, but it is still evaluated wherever the planner puts it. So the sizes of the relations decide.
With CONTROL=1 the number has 1,000 digits.
"""

from known_rig import CONTROL, ok
from rig import Cluster, check, file

rule = "RULE { ?s <x:big> true } WHERE { ?s <x:v> ?v . ?s <x:w> ?w . ?s a <x:Sample> FILTER(?v * ?w > 5) }"
cluster = Cluster(1, rules=[file("big.srl", rule)], workers=1)
nights = {
    "trial": "".join(f"<x:t{at}> <x:v> 1 ; <x:w> 2, 3, 4 . " for at in range(300)),
    "first": "<x:s1> a <x:Sample> ; <x:v> 7 ; <x:w> 2 . <x:ada> <x:gave> <x:s1> . <x:key> <x:w> 2 .",
    "key": f"<x:key> <x:v> {'9' * (1000 if CONTROL else 1200)} .",
    "samples": "".join(f"<x:s{at}> a <x:Sample> . " for at in range(300)),
}
for name, data in nights.items():
    cluster.put(name, data, headers={"Content-Type": "text/turtle"})
    cluster.run()
ok(cluster, "withdraw", "trial")
cluster.run()
erased = cluster.command("erase", "<x:ada>", "--yes")
check(erased.returncode == 0, f"every run has succeeded, but nobody can be erased: {erased.stderr.strip()[-250:]}")
