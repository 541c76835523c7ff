#!/usr/bin/env python3
"""With any .srl rule, an erasure beside ordinary additions ends every follower with 410, even one that is up to date.

Promised (docs/guides/erasing.md, "Followers"): "A follower that has the last version before the purge goes on from there". The page then asks
to pause all writers under `.srl` rules, though a purge takes as long as a rebuild.
Instead: `tessera diff --follow` fails, and each service must export the closure again. Here the rule negates nothing, and matches nothing.
Cause: under `.srl` rules a purge keeps no stand-in for the version before (journal/erasure-and-followers.md).
"""

import atexit
import subprocess
import threading

from known_rig import CONTROL, ok
from rig import TESSERA, Cluster, check, file, wait

rules = ["rdfs"] if CONTROL else ["rdfs", file("idle.srl", "RULE { ?s <x:q> ?o } WHERE { ?s <x:r> ?o }")]
c = Cluster(1, rules=rules)
c.put("base", "".join(f"<x:s{n}> <x:p> <x:o{n}> .\n" for n in range(1_000_000)))
c.run()
follower = subprocess.Popen(
    [TESSERA, "diff", "--follow", "--since", "1", "--url", c.url()],
    stdout=subprocess.DEVNULL,
    stderr=subprocess.PIPE,
    text=True,
)
atexit.register(follower.kill)
erased = threading.Event()


def add():
    for n in range(2000):
        if erased.wait(0.03):
            break
        c.call("PUT", f"/batches/added-{n}", f"<x:added{n}> <x:p> <x:o> .\n")


threading.Thread(target=add, daemon=True).start()
ok(c, "erase", "<x:s1>", "--yes")
erased.set()
has_ended = wait(lambda: follower.poll() is not None, 5)
check(not has_ended, has_ended and f"the follower ended: {follower.stderr.read().strip().splitlines()[-1]}")
