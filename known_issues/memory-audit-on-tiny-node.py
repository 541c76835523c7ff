#!/usr/bin/env python3
"""On a node with under 1 GiB, an audit's check may take more than reasoning can lend.

Promised (docs/sizing.md): --memory covers the node and its reasoning process together.
Instead: an attempt that starts during an audit leaves it at most half of reasoning's share. But a check takes what its partition
needs, up to about 230 MiB, however little the node has. So the node passes its --memory if the other shares are full too.
Meanwhile: give each node 1 GiB or more, and 1.5 GiB if the catalog, which borrows from the same share, takes over 50 MiB.
This fills no share. It shows that the audit takes more than an attempt would leave it.
"""
from rig import *

MEMORY_MIB, LENT_MIB = 192, 48
cluster = Cluster(1, workers=1, rules=["rdfs"])
cluster.put("data", "".join(f"<x:s{n}> <x:p> <x:o{n}> .\n" for n in range(1_500_000)))
cluster.run()
cluster.kill(0)
cluster.start(0, env={"TESSERA_MEMORY": f"{MEMORY_MIB}MiB"})
cluster.healthy()


def peak_mib():
    return int(Path(f"/proc/{cluster.processes[0].pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


before = peak_mib()
scene(cluster.command("verify").returncode == 0, "the audit did not pass")
taken = peak_mib() - before
check(taken <= LENT_MIB, f"an audit took {taken} MiB, and with --memory {MEMORY_MIB}MiB an attempt leaves it {LENT_MIB}")
print(f"ok: {taken} MiB")
