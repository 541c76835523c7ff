#!/usr/bin/env python3
"""A long number fails every run although the rule's patterns do not match it, if a SET's value is used in a later pattern or NOT.

Expected, as for the other limits in sparql-rl.md: a run fails "only where all the body's triple patterns match".
Cause: in_order (engine/src/plan/upper/lowering/nested.rs) puts before arithmetic only the later atoms that bind nothing new.
CONTROL=1 writes the same patterns in another order.
"""

from known_rig import CONTROL
from rig import Cluster, check, file

parts = ["?s :v ?v SET(?x := ?v * 2) ?box :holds ?x .", "?s a ?kind ."]
rule = f"PREFIX : <x:> RULE {{ ?s :fits ?box }} WHERE {{ {' '.join(parts[::-1] if CONTROL else parts)} }}"
cluster = Cluster(1, rules=[file("fits.srl", rule)], workers=1)
data = f"PREFIX : <x:> :s a :Sample ; :v 7 . :box :holds 14 . :key :v {'9' * 1200} ."
cluster.put("data", data, headers={"Content-Type": "text/turtle"})
done = cluster.command("run")
check(done.returncode == 0, f":key has no class, but {done.stderr.strip()[-250:]}")
