#!/usr/bin/env python3
"""An operator recovers from a voter that was down while two nodes were added. Those two were only paused, and join again in the other order.

Promised (README, promises 2 and 5; docs/operations.md: `admin recover` "goes on without" the missing voters). Nothing but the two
joinings was lost, so no alarm is due.
Instead they wait until they are restarted, since the new group does not know them. In 0.2 they joined, each under the other's number, and then repaired for the other.
Cause: a process cannot start afresh. run/src/member/mod.rs, `take_part`, and node/src/files/repair.rs, `keep_repairing`, keep the number that it had at first.
"""
from rig import *

triple = lambda name: f"<x:{name}> <x:p> <x:o> .\n"
c = Cluster(3, env={"TESSERA_GONE_AFTER": "2s"})
for batch in range(10):
    c.put(f"b{batch}", triple(batch))
c.run()
c.kill(2)
for node in (3, 4):
    c.start(node)
    scene(wait(lambda: c.call("GET", "/readyz", node=node)[0] == 200, 30), "a node did not join")
time.sleep(2)
for node in (3, 4):
    c.signal(node, signal.SIGSTOP)
for node in (0, 1):
    c.kill(node)
c.start(2)
scene(c.command("admin", "recover", "--accept-data-loss", "--patience", 30, node=2).returncode == 0, "no recovery")
for node in (3, 4) if "control" in sys.argv else (4, 3):
    c.signal(node, signal.SIGCONT)
    listed = lambda: any(it["address"] == c.address(node) and it["live"] for it in c.json("GET", "/status", node=2)["nodes"])
    check(wait(listed, 30), f"a node has not joined again after 30 s, and says {c.call('GET', '/readyz', node=node)[2][-110:]}")

c.put("second", triple("second"), node=2)
report = c.run(node=2)
short = lambda: c.json("GET", "/status", node=2)["under_replicated"]
check(wait(lambda: short() == 0, 45, 1), f"with three machines up, {short()} files are still short of copies after 45 s. The run's attempts "
                                         f"ended with {[it['ended_by'] for it in report['attempts']]}")
