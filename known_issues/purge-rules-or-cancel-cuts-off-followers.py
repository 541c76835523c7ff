#!/usr/bin/env python3
"""A change of rules during a purge, or cancelling the run that came before it, ends every follower with 410, even one that is up to date and waiting.

Promised (docs/guides/erasing.md, "Followers"): "A follower that has the last version before the purge goes on from there", and if one is waiting,
a purge first publishes any waiting deletion. The manual excepts only followers that do not use `wait=`, and `.srl` rules.
Instead: a rule that matches nothing is added while the purge runs. `tessera diff --follow` fails, and each service must export the whole closure again.
With CANCEL=1, a run with a deletion is under way when the purge is asked for, and its client cancels it. The purge goes on and takes the deletion in, so the
follower never hears of the very deletion that was purged.
Cause: a purge holds back patches and replacements, but not rules, and `Catalog::check_stand_ins` (crates/catalog/src/purge_step.rs) then gives up the step.
`start_purge` (crates/http/src/batches.rs) asks for a run first, but the purge goes on if that run ends without a version.
Mend: answer 503 to a change of rules during a purge; and if the first run is cancelled, repeat it or stop the purge.
CONTROL=1 leaves the rules, or the run, alone.
"""

import atexit
import os
import subprocess
import time
from pathlib import Path

from known_rig import CONTROL
from rig import TESSERA, Cluster, check, file, wait

cluster = Cluster(1, env={"TESSERA_FAILPOINTS": "worker-after-round=sleep:2000"})
cancel = os.environ.get("CANCEL")


def data(name):
    return "".join(f"<x:{name}{n}> <x:p> <x:o{n}> .\n" for n in range(1_000_000))


cluster.put("data", data("s"))
before = cluster.run()["version"]
output = open(file("followed", ""), "w")
follower = subprocess.Popen(
    [TESSERA, "diff", "--follow", "--since", str(before)],
    stdout=output,
    stderr=output,
    env={**os.environ, "TESSERA_URL": cluster.url()},
)
atexit.register(follower.kill)
time.sleep(1)
if cancel:
    cluster.put(
        "deletion",
        "D <x:s0> <x:p> <x:o0> .\n" + data("absent").replace("<x:absent", "D <x:absent"),
        headers={"Content-Type": "application/rdf-patch"},
    )
    run = cluster.json("POST", "/runs")["run"]
purge = cluster.json("POST", "/admin/purge")["run"]
if cancel and not CONTROL:
    cluster.call("DELETE", f"/runs/{run}")
elif not CONTROL:
    cluster.command("admin", "rules", "owl-horst", file("more.n3", "{ ?a <x:q> ?b } => { ?b <x:q> ?a } ."))
if (report := cluster.finished(purge))["state"] == "published":

    def followed():
        return Path(output.name).read_text()

    wait(lambda: f"H version {report['version']} " in followed() or follower.poll() is not None, 20)
    check(
        follower.poll() is None,
        f"a waiting follower that had the last version before the purge is cut off: {followed().strip().splitlines()[-1]}",
    )
