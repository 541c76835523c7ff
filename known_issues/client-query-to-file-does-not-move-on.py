#!/usr/bin/env python3
"""`query -o FILE` fails if its node dies during the answer, although other nodes are named. `export -o FILE` starts again.

Promised: with several nodes in `--url`, "if one fails, the next is asked", for up to `--patience` seconds (commands.md).
Happens: the nightly cohort, `tessera query -o cohort.parquet`, exits with 1 when one of three nodes restarts. Nothing has been written, so it could
well start again. Python's `save` and `query` fail alike.
Cause: cli/commands/query.rs:run copies the stream once. Only export.rs:download has the loop over `broke_off`.
"""

import random
import subprocess

from connectors_rig import CONTROL
from rig import TESSERA, TMP, Cluster, check, scene, wait

ROWS, bits = 100_000, random.Random(1).getrandbits
cluster = Cluster(3, workers=1)
cluster.put("data", "".join(f'<e:s{row}> <e:p> "{bits(800):x}" .\n' for row in range(ROWS)))
cluster.run()
cluster.healthy()
# A link of 100 Mbit/s, so that the answer takes a while.
subprocess.run("tc qdisc add dev lo root tbf rate 100mbit burst 256k latency 200ms".split(), check=True)
(folder := TMP / "out").mkdir()
words = (
    ["export", "-o", folder / "all.nt"] if CONTROL else ["query", "SELECT * { ?s <e:p> ?o }", "-o", folder / "all.tsv"]
)
command = subprocess.Popen(
    [TESSERA, *words, "--url", ",".join(map(cluster.url, range(3)))], stderr=subprocess.PIPE, text=True
)
scene(wait(lambda: any(it.stat().st_size > 100_000 for it in folder.glob(".*")), 30, 0.01), "the answer did not begin")
cluster.kill(0)
said = command.communicate()[1]
check(
    command.returncode == 0,
    f"two of three nodes are up, but the command exits with {command.returncode}: {said.strip()}",
)
check(sum("<e:s" in line for line in open(next(folder.glob("all.*")))) == ROWS, "the file is not whole")
