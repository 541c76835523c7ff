#!/usr/bin/env python3
"""Each time that `erase` has searched, somebody replaces a tag by a newer one.

Expected: the person is deleted from the latest version all the same.
What happens: `erase` begins again each time, and the person is blocked but still there. While faults slow its search, that can last minutes.
CONTROL=1 leaves the tags alone.
"""

import os
import signal
import subprocess
from pathlib import Path

from known_rig import CONTROL, ok
from rig import TESSERA, Cluster, check, file, scene, wait

cluster = Cluster(1, ["rdfs"], workers=1)
ok(cluster, "ingest", file("lab.nt", '<x:ben> <x:age> "7" .\n<x:ann> <x:age> "8" .\n'))
ok(cluster, "run")
ok(cluster, "tag", "night-0")
command = [TESSERA, "erase", "<x:ben>", "--yes", "--grace", "0s", "--url", cluster.url()]
settings = os.environ | {"TESSERA_FAILPOINTS": "erase-after-block=stop"}
erase = subprocess.Popen(command, env=settings, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def has_stopped_or_ended():
    return erase.poll() is not None or Path(f"/proc/{erase.pid}/stat").read_text().rsplit(") ", 1)[1][0] == "T"


try:
    for night in range(1, 6):
        scene(wait(has_stopped_or_ended, 60), "erase did not get that far")
        if not CONTROL:
            ok(cluster, "update", f"INSERT DATA {{ <x:ann> <x:seen> {night} }}")
            ok(cluster, "tag", f"night-{night}")
            ok(cluster, "tag", f"night-{night - 1}", "--delete")
        erase.send_signal(signal.SIGCONT)
    wait(has_stopped_or_ended, 60)
finally:
    erase.kill()
check(not cluster.select("ASK { <x:ben> ?p ?o }"), "after five searches the person is still in the latest version")
