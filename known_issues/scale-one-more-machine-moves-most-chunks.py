#!/usr/bin/env python3
"""When the 17th, 33rd, 65th or 129th machine joins, most copies of all chunks move.

Promised: nodes can join under load (P70), and a machine is replaced at the cost of its own copies.

A 33rd machine needs 36 of 1,203 copies. About 700 are made, on all nodes, and each old one goes only after its chunk's three copies
have been read. With CONTROL=1 the 34th joins, and about 80 are made. Of 12 billion triples that is 150 GB in place of 2 to 8. Machines that
are gone count until they are removed. So in a cluster of 16, 32, 64 or 128, a new machine in place of a dead one does the same.

Cause: catalog/src/policy/copysets.rs:Copysets::new has (2 x machines).next_power_of_two() sets. When that doubles, `set_of` gives
half of the files another set, and the sets are filled anew. repair.rs:chunk_homes then has each node fetch what its sets lack.
"""

import os
import shutil
import time

from rig import TMP, check, file, scene, wait
from scale_rig import CONTROL, Many

NODES, CHUNKS = 33 if CONTROL else 32, 400
cluster = Many(NODES, rules=["none"])
for row in range(CHUNKS):
    file(f"release/{row}.nt", f'<urn:s:{row}> <urn:p> "{"x" * 1_100_000}" .\n')
scene(
    cluster.command("ingest", TMP / "release", "--graph", "urn:g", "--replace").returncode == 0,
    "the release was not saved",
)
shutil.rmtree(TMP / "release")


def copies():
    return {(node, name) for node in cluster.processes for name in os.listdir(cluster.disk(node) / "files")}


time.sleep(2)
before, seen = copies(), set()
cluster.start(NODES)
scene(wait(lambda: cluster.call("GET", "/readyz", node=NODES)[0] == 200, 30), "the new node did not join")
for _ in range(15):
    time.sleep(1)
    seen |= copies()
made, share = len(seen - before), len(before) // (NODES + 1)
said = f"machine {NODES + 1} joined, with a share of {share} of {len(before)} copies, and {made} were made"
check(made <= 6 * share, said)
print(said)
