#!/usr/bin/env python3
"""After a purge, the changes still have a conclusion that an addition took away while the purge waited for followers.

Promised (docs/guides/erasing.md): a purge erases each triple and term that its version neither asserts nor derives.
Cause: followers must be told of that deletion, so the step to the purge's version is kept (crates/catalog/src/purge_step.rs).
With CONTROL=1 the addition comes before the purge.
"""

from concurrent.futures import ThreadPoolExecutor

from known_rig import CONTROL, ok
from rig import Cluster, check, file, scene

rule = 'RULE { ?p <x:card> ?c } WHERE { ?p <x:name> ?n NOT { ?p <x:left> <x:yes> } SET(?c := CONCAT("call ", ?n)) }'
cluster = Cluster(1, rules=[file("cards.srl", rule)], workers=1)
cluster.put("donors", '<x:ada> <x:name> "Ada" .\n')
cluster.run()
cluster.put("more", '<x:bob> <x:name> "Bob" .\n')
cluster.run()
if CONTROL:
    cluster.put("opt-out", "<x:ada> <x:left> <x:yes> .\n")
with ThreadPoolExecutor() as pool:
    # A follower that is behind holds the purge up.
    pool.submit(cluster.call, "GET", "/versions/99/changes?since=1&wait=10")
    cluster.call("GET", "/versions/99/changes?since=1&wait=1")
    scene(cluster.call("POST", "/admin/purge")[0] < 300, "the purge was refused")
    cluster.put("opt-out", "<x:ada> <x:left> <x:yes> .\n")
ok(cluster, "run")
scene("call Ada" not in "".join(cluster.export()), "the purge's version has the card")
served = [row for row in cluster.command("diff", "--since", 2).stdout.splitlines() if "call Ada" in row]
check(not served, f"the purge is done, and the cluster still serves what its version lacks: {served}")
