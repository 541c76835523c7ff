#!/usr/bin/env python3
"""If the writer of a pipe dies at the end of a line, `ingest -` saves what it has got. For a patch, that may be nothing.

Expected: nothing is saved. Cause: N-Triples has no closing mark. See journal/bugs/cut-input-replaced-a-graph.md.
"""

import subprocess

from rig import Cluster, check, scene

cluster = Cluster(1, workers=1)
taken = []
for script, options in [
    ("echo '<x:a> <x:p> <x:b> .'; exit 1", ["--id", "mirror"]),
    ("exit 1", ["--id", "changes", "--patch"]),
]:
    writer = subprocess.run(["sh", "-c", script], capture_output=True, text=True, check=False)
    scene(writer.returncode != 0, "the writer succeeded")
    done = cluster.command("ingest", "-", *options, input=writer.stdout)
    if done.returncode == 0:
        taken.append(done.stdout.strip())
check(not taken, f"the output of the failed writer was taken: {taken}")
