#!/usr/bin/env python3
"""One failed read makes a node delete the chunks of another cluster that it keeps for a salvage.

Promised: a node keeps chunks that it cannot account for (P186). Chunks that were written for another cluster "may be the last copies of its
batches, so no node deletes one" (node/src/files/foreign.rs).

Instead: a disk that has lost its catalog and history joins a new cluster, and keeps the old chunks in files/. The collector reads their trailers
again each second. When the disk answers reads with EIO for three seconds, it takes them for this cluster's garbage and deletes them, without a word.

Cause: node/src/files/foreign.rs, `is_foreign`, answers "no" for every error that `is_damage`, where `may_be_chunk` errs on the safe side.
collect.rs, `collect`, does not remember that it has found the file foreign before.
"""

import atexit
import os
import shutil
import subprocess
import time

from rig import Cluster, check, scene

c = Cluster(3, workers=1, flags=["--collect-after", "1s"])
for number in range(8):
    c.put(f"precious-{number}", f"<x:a> <x:p> <x:precious{number}> .\n")
c.stop()
old = {path: path.read_bytes() for path in (c.disk(2) / "files").iterdir()}
shutil.rmtree(c.disk(2) / "catalog")
for path in c.disk(2).glob("history*"):
    path.unlink()
for node in range(2):
    shutil.rmtree(c.disk(node))
    c.start(node)
scene(c.command("init", "--nodes", 2).returncode == 0, "init failed")
c.put("other", "<x:a> <x:p> <x:other> .\n")
for _ in range(10):
    c.run("?rebuild=true")
c.start(2)
time.sleep(8)


def kept():
    found = [
        path.read_bytes()
        for folder in ("files", "damaged", "foreign", "unclaimed")
        for path in (c.disk(2) / folder).glob("*")
    ]
    return sum(content in found for content in old.values())


scene(kept() == len(old), "the chunks were not kept to begin with")
if not os.environ.get("CONTROL"):
    paths = [word for path in old for word in ("-P", path)]
    trace = subprocess.Popen(
        [
            "strace",
            "-f",
            "-o",
            "/dev/null",
            "-p",
            str(c.processes[2].pid),
            *paths,
            "-e",
            "trace=pread64",
            "-e",
            "inject=pread64:error=EIO",
        ],
        stderr=subprocess.DEVNULL,
    )
    atexit.register(trace.kill)
    time.sleep(3)
    trace.terminate()
time.sleep(5)
c.stop()
check(kept() == len(old), f"{len(old) - kept()} of the other cluster's {len(old)} chunks have been deleted")
print("all are kept")
