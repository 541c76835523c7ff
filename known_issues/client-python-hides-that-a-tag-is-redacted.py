#!/usr/bin/env python3
"""Python reads a tag that an erasure has changed without a word, so a paper's counts change in silence.

Promised: "A tagged version outlives `erase` without the person, and its answers say that it is redacted" (erasing.md); P182.
Happens: `connect(version="paper").query(...)` counts one donor where it counted two, with no warning. `tessera query` and `tessera export` say
"version 1 is redacted". Python's `export`, `save` and `tags` are silent too.
Cause: python/tessera/_cluster.py passes the command's stderr on only in `_change`. Reads, and Draft.publish, throw it away.
"""

import os
import subprocess
import sys

from known_rig import CONTROL, ok
from rig import Cluster, check, scene

cluster = Cluster(1, rules=["none"])
ok(cluster, "update", "INSERT DATA { <x:ann> a <x:Donor> . <x:ben> a <x:Donor> }")
ok(cluster, "tag", "paper")
if not CONTROL:
    ok(cluster, "erase", "<x:ben>", "--yes", "--grace", "0s")
program = """
import sys, tessera
print(len(tessera.connect(sys.argv[1], version="paper").query("SELECT * { ?donor a <x:Donor> }")))
"""
done = subprocess.run(
    [os.environ.get("TESSERA_PYTHON", sys.executable), "-c", program, cluster.url()], capture_output=True, text=True
)
scene(done.returncode == 0, done.stderr[-300:])
check(
    done.stdout.strip() == "2" or "redacted" in done.stderr,
    f"the tag now has {done.stdout.strip()} of its 2 donors, and Python gives no warning",
)
