#!/usr/bin/env python3
"""If `export` fails before its first triple, `ingest -` saves an empty batch, and the repeated pipe gets 409.

Expected: nothing is saved. Cause: no output is an empty file. See journal/bugs/cut-input-replaced-a-graph.md.
"""

from rig import Cluster, check, scene

cluster = Cluster(1, workers=1)
export = cluster.command("export", "--version", "7")
scene(export.returncode != 0, "the export succeeded")
done = cluster.command("ingest", "-", "--id", "mirror", input=export.stdout)
check(done.returncode != 0, f"the failed export was taken: {done.stdout}")
