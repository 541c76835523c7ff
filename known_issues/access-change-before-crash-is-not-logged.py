#!/usr/bin/env python3
"""A change takes effect and is in no audit log, if its node is killed before it answers.

Promised (operating/access.md): every change is logged with its sender.

What happens: the node that got a withdrawal is killed after the catalog has recorded it. The client does not repeat it. The batch is withdrawn, and no node's log says so, or by whom.

Cause: the audit line is written only by the node that got the request, once that has ended (http/src/access/audit.rs). Nothing is logged before the change is proposed.
CONTROL=1 kills the node only after its answer.
"""

import os
import threading
import time

from rig import Cluster, check

cluster = Cluster(4, workers=1)
leader = next(
    n
    for n in range(4)
    if cluster.address(n) in [it["address"] for it in cluster.json("GET", "/status")["nodes"] if it["leader"]]
)
node, other = (leader + 1) % 4, (leader + 2) % 4
# The kill must come between the proposal and the answer.
for delay in (0, 0.001, 0.002, 0.004, 0.008, 0.016) * 5:
    name = f"consent-{time.time_ns()}"
    cluster.put(name, "<x:ann> <x:consents> <x:study> .\n", node)
    answers = []
    (
        request := threading.Thread(
            target=lambda: answers.append(cluster.call("DELETE", f"/batches/{name}", node=node)[0])  # noqa: B023
        )
    ).start()
    request.join() if os.environ.get("CONTROL") else time.sleep(delay)
    cluster.kill(node), request.join(), cluster.start(node), cluster.healthy()
    is_withdrawn = cluster.call("GET", f"/batches/{name}/withdrawal", node=other)[0] == 200
    is_logged = any(
        "tessera::audit" in line and "DELETE" in line and name in line
        for n in range(4)
        for line in cluster.log(n).splitlines()
    )
    check(is_logged or not is_withdrawn, f"batch {name} is withdrawn, and no audit log has that request")
