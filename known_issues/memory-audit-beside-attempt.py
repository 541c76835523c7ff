#!/usr/bin/env python3
"""An audit that begins during an attempt takes memory that no share has for it.

Promised (docs/operations.md, "Memory"): --memory covers the node and its reasoning process together.
Instead: an audit borrows from reasoning's share, but an attempt that is already running has all of that, and lends nothing.
The audit goes ahead all the same, with one check at a time, of up to about 230 MiB. So the node passes its --memory if the
other shares are full too. Waiting for the attempt would hold up `verify` for as long as a rebuild takes.
Meanwhile: with 2 GiB or less, do not begin `tessera verify` during a run.
This fills no share. It shows that the audit takes more than the node's own share while the attempt has lent nothing.
"""
from rig import *

MEMORY_MIB, OWN_SHARE_MIB = 192, 32
cluster = Cluster(1, workers=1, rules=["rdfs"])
cluster.put("data", "".join(f"<x:s{n}> <x:p> <x:o{n}> .\n" for n in range(1_500_000)))
cluster.run()
cluster.kill(0)
cluster.start(0, env={"TESSERA_MEMORY": f"{MEMORY_MIB}MiB", "TESSERA_FAILPOINTS": "worker-after-round=sleep:600000"})
cluster.healthy()
run = cluster.json("POST", "/runs?rebuild=true")["run"]
scene(wait(lambda: "failpoint worker-after-round" in cluster.log(0), 120), "the attempt did not begin")


def status_mib(field):
    return int(Path(f"/proc/{cluster.processes[0].pid}/status").read_text().split(f"{field}:")[1].split()[0]) >> 10


before = status_mib("VmHWM")
try:
    cluster.command("verify")
except subprocess.TimeoutExpired:
    pass
taken = status_mib("VmHWM") - before
scene(cluster.json("GET", f"/runs/{run}")["state"] == "running", "the run has ended")
check(taken <= OWN_SHARE_MIB, f"beside an attempt that lent nothing, an audit took {taken} MiB of --memory {MEMORY_MIB}MiB")
print(f"ok: {taken} MiB")
