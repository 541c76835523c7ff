#!/usr/bin/env python3
"""Each change of leader starts the interval of `--run-every` anew, so a restart of one node puts the night off by up to a whole interval.

Promised: "With `--run-every TIME` on the nodes, a run starts that long after the last, if anything is new" (P252), and with one of four machines
down everything goes on (P61).
Instead: the interval counts from the last run or the last election, whichever is later. With `--run-every 24h`, a rolling restart in the
afternoon moves the night's run to the next afternoon. If the lead changes once a day, as by a restart, a pause or a slow link, no run ever starts.
Cause: `Coordinator::new` (crates/catalog/src/coordinator/mod.rs) sets `idle_since` to now, and is called for each term. The time of the last
run, which the catalog has, is not looked at.
CONTROL=1 restarts a node that does not lead.
"""

import signal
import time

from operator_rig import CONTROL
from rig import Cluster, check

EVERY = 12
c = Cluster(4, flags=["--run-every", f"{EVERY}s"], workers=1)
c.put("monday", "<x:a> <x:p> <x:monday> .\n")
c.run()
last_run = time.time()
c.put("tuesday", "<x:a> <x:p> <x:tuesday> .\n")
for turn in range(1, 5):
    time.sleep(max(0, last_run + 7 * turn - time.time()))
    node = next(n for n, it in enumerate(c.json("GET", "/status")["nodes"]) if it["leader"] != CONTROL)
    c.signal(node, signal.SIGTERM)
    c.processes.pop(node).wait()
    c.start(node)
    c.healthy()
time.sleep(5)
status = c.json("GET", "/status")
check(
    status["version"] > 1,
    f"{time.time() - last_run:.0f} s after the last run, with --run-every {EVERY}s, {status['pending_batches']} batch still waits and no run has started",
)
