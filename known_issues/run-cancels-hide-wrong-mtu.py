#!/usr/bin/env python3
"""One node of four receives no packet of over 1,400 bytes. A client that cancels each run that hangs for 8 s, and starts another, never gets a version.

Promised: if two nodes "reach each other only with small packets", the next attempt "leaves one of them out" (docs/reference/runs.md). With that node down, such a run takes under a second.
Instead: every run takes the node in, and hangs. It takes 18 s of one attempt to notice the stall (run/src/member/links.rs), and an attempt that ends sooner leaves no suspicion behind.
Withdrawals alone cannot do this, since the run is guarded after the first.
Meanwhile: let the run go on, or stop that node. As controls, the argument `patient` cancels nothing, and `down` kills the node instead.
"""
from rig import *

RUNS, PATIENCE = (1, 90) if "patient" in sys.argv else (5, 8)
cluster = Cluster(4, workers=1)
cluster.put("first", "<x:a> <x:p> <x:o> .\n")
cluster.run()
cluster.put("second", "".join(f"<x:s{i}> <x:p> <x:o{i}> .\n" for i in range(5000)))
cluster.healthy()
leaders = wait(lambda: [node["address"] for node in cluster.json("GET", "/status")["nodes"] if node["leader"]], 60)
victim, asked = [node for node in range(4) if cluster.address(node) not in leaders][:2]
if "down" in sys.argv:
    cluster.kill(victim)
else:
    port = cluster.port + 10 * victim
    subprocess.run(["nft", "add table ip mtu; add chain ip mtu in { type filter hook input priority 0; };"
                    f"add rule ip mtu in tcp dport {port + 1}-{port + 9} meta length > 1400 drop"], check=True)

began = time.time()
for _ in range(RUNS):
    run = cluster.json("POST", "/runs", node=asked)["run"]
    if cluster.finished(run, asked, PATIENCE):
        break
    cluster.call("DELETE", f"/runs/{run}", node=asked)
version = cluster.json("GET", "/versions/latest", node=asked)["version"]
check(version > 1, f"none of {RUNS} runs of 5,000 triples got around the node with the wrong MTU, in {time.time() - began:.0f} s")
print(f"published after {time.time() - began:.1f} s")
