#!/usr/bin/env python3
"""An export that is stopped by Ctrl-C or SIGTERM leaves its data in a hidden file, which nothing tells of or deletes.

Promised: a file of `-o` "appears only once it is whole" (formats.md), and an unfinished one "leaves no trace" (output.rs).
Happens: after Ctrl-C, `timeout` or systemd's stop, .tessera-XXXXXX.partial stays beside the target with the triples so far, and the next export
does not remove it. Each stopped night adds one. An operator who deletes the exports after an erasure does not see them. To a bucket,
the multipart upload is likewise never aborted.
Cause: cli/output.rs:open relies on TempPath's destructor, and the command has no handler for those signals.
"""

import random
import subprocess

from connectors_rig import CONTROL
from rig import TESSERA, TMP, Cluster, check, scene, wait

bits, cluster = random.Random(1).getrandbits, Cluster(1)
cluster.put("data", "".join(f'<e:s{row}> <e:p> "{bits(800):x}" .\n' for row in range(50_000)))
cluster.run()
subprocess.run("tc qdisc add dev lo root tbf rate 100mbit burst 256k latency 200ms".split(), check=True)
(folder := TMP / "out").mkdir()
export = subprocess.Popen([TESSERA, "export", "--url", cluster.url(), "-o", folder / "all.nt"])
scene(wait(lambda: any(it.stat().st_size > 100_000 for it in folder.glob(".*")), 30, 0.01), "the export did not begin")
if not CONTROL:
    export.terminate()
export.wait()
scene(cluster.command("export", "-o", folder / "all.nt").returncode == 0, "the next export failed")
left = {it.name: it.stat().st_size for it in folder.iterdir() if it.name != "all.nt"}
check(not left, f"after the next export, the folder still has {left}")
