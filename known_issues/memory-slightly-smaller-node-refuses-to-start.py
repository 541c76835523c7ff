#!/usr/bin/env python3
"""While the waiting batches are at their limit, nodes that come back with 4 KiB less memory refuse to start. New with 6024054c.

The default --memory is three quarters of the machine's, which may differ that little after a reboot.
If that befalls a majority, the cluster stays down, and the `tessera run` that the error advises is impossible.
Cause: check_room_to_join (node/src/ledger/backlog.rs) has no slack, although the records may pass their limit a little.
With CONTROL=1 the nodes have the same memory as before.
"""

from known_rig import CONTROL
from rig import Cluster, check, scene, wait

MEMORY = 384 << 20
cluster, graph = Cluster(3, env={"TESSERA_MEMORY": str(MEMORY)}, workers=1), f"x:{'g' * 2000}"
options, number = f"?graph={graph}&imports={f'{graph}+' * 4}", 0
while b"too many batches wait" not in (answer := cluster.call("PUT", f"/batches/{number}{options}", ""))[2]:
    number += 1
    scene(number < 5000, answer)
for node in (1, 2):
    cluster.kill(node)
    cluster.start(node, env={"TESSERA_MEMORY": str(MEMORY if CONTROL else MEMORY - 4096)})
wait(lambda: all(cluster.processes[node].poll() is not None for node in (1, 2)), 8)
ended = [node for node in (1, 2) if cluster.processes[node].poll() is not None]
for node in ended:
    del cluster.processes[node]
check(not ended, f"nodes {ended} did not start: {cluster.log(1).splitlines()[-1]}")
cluster.run()
