#!/usr/bin/env python3
"""A cancelled publication goes live if the node that was carrying it out has hung, and is then restarted (P50; drafts.md).

Expected: `run --cancel --draft` "stops the draft's run and its publication", so `draft publish` fails.
Cause: the command repeats its request by itself, and each try reads the count of cancellations anew (http/src/drafts.rs).
CONTROL=1 lets the paused node go on.
"""

import atexit
import os
import signal
import subprocess

from known_rig import CONTROL, ok
from rig import TESSERA, Cluster, check, scene, wait

cluster = Cluster(4, workers=1)
chain = "".join(f"<x:c{n}> <http://www.w3.org/2000/01/rdf-schema#subClassOf> <x:c{n + 1}> .\n" for n in range(400))
cluster.put("release?draft=edit", chain + "<x:wrong> <x:p> <x:o> .\n")
environment = {**os.environ, "TESSERA_URL": cluster.url(3)}
publisher = subprocess.Popen(
    [TESSERA, "draft", "publish", "edit"], env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
)
atexit.register(publisher.kill)
scene(wait(lambda: cluster.json("GET", "/drafts/edit").get("running"), 30, 0.005), "the publication began no run")
cluster.signal(3, signal.SIGSTOP)
cancelled = ok(cluster, "run", "--cancel", "--draft", "edit")
scene(cluster.call("GET", "/drafts/edit")[0] == 200 and publisher.poll() is None, "the publication had ended")
if CONTROL:
    cluster.signal(3, signal.SIGCONT)
else:
    cluster.kill(3)
    cluster.start(3)
said = publisher.communicate(timeout=150)[0]
is_live = publisher.returncode == 0 and cluster.select("ASK { <x:wrong> ?p ?o }")
check(not is_live, f"the draft is live after {(cancelled.stdout + cancelled.stderr).strip()!r}: {said[-200:]!r}")
scene("cancelled" in said, said)
