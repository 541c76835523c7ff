#!/usr/bin/env python3
"""An update that meets a purge gets 410 "version N is not kept", although it has named no version.

Promised: during a purge "other writes wait or get 503" (P279), and whatever may succeed later is a 503 with Retry-After (P58).
Instead: a 410, which tells a client that trying again cannot help. The same request succeeds a moment later.
It takes a request of several operations, and has no effect.
Cause: crates/http/src/update_steps.rs opens `Purpose::Read(reader.version)` after the purge has dropped that version, and passes
`Refusal::VersionDropped` on. read/src/versions/reader.rs turns that into a 503. draft_checks.rs and redaction.rs open their jobs in the same way.
CONTROL=1 rebuilds instead of purging.
"""

import itertools
import threading
import time

from operator_rig import CONTROL, cli
from rig import Cluster, check

c = Cluster(3, workers=1, flags=["--purge-grace", "0s"])
c.put("a?graph=x:from", "<x:a> <x:p> <x:b> .\n")
c.run()
gone, end, numbers = [], time.time() + 45, itertools.count()


def curator(node):
    while time.time() < end and not gone:
        n = next(numbers)
        status, _, body = c.update(
            f"INSERT DATA {{ GRAPH <x:log> {{ <x:s{n}> <x:p> {n} }} }} ; INSERT {{ GRAPH <x:to> {{ ?s <x:q> {n} }} }} WHERE {{ ?s <x:p> {n} }}",
            node,
        )
        if status not in (0, 200, 202, 503):
            gone.append((status, body))
        time.sleep(0.2)


threads = [threading.Thread(target=curator, args=(node,)) for node in range(2)]
[it.start() for it in threads]
purges = 0
while time.time() < end and not gone:
    cli(c, *(["run", "--rebuild"] if CONTROL else ["admin", "purge"]))
    purges += 1
[it.join() for it in threads]
check(not gone, f"at purge {purges}, an update got {gone and gone[0]}")
