#!/usr/bin/env python3
"""One second in which the disks fail reads makes the nightly release fail with 410, and the advice to give the source up.

Promised: whatever may succeed later is a 503 with Retry-After (P58), and a file that cannot be read costs time (P67).

Instead: the storage under the nodes answers reads with EIO for a moment, while a release is compared. No byte is damaged. Each node moves
its copy of the head to damaged/ at its first error, and reports it lost. `ingest --replace` then ends at once, whatever its --patience, with
410 "no node has the lost batch ... give it up with `tessera withdraw`". Up to a minute later the nodes put the files back by themselves.

Cause: node/src/files/damage.rs, `unreadable`, never reads twice, and scrub.rs, `keep_rereading_damaged`, looks only each --scrub-every.
The catalog cannot tell a copy that is set aside from one that is gone, so ingest/src/upload/releases.rs gives a final refusal.
"""

import atexit
import os
import subprocess
import time

from rig import TESSERA, Cluster, check, file, scene, wait

NODES = int(os.environ.get("NODES", 3))
c = Cluster(NODES, workers=1)


def dump(night):
    return file(f"night-{night}.nt", "".join(f'<x:s{i}> <x:p> "{max(i, night)}" .\n' for i in range(3000)))


def send(night):
    return [
        TESSERA,
        "ingest",
        "--url",
        c.url(),
        "--replace",
        "--graph",
        "x:source",
        "--patience",
        "100",
        dump(night),
    ]


scene(subprocess.run(send(1), capture_output=True).returncode == 0, "no first release")
c.run()

traces = []
for node in range(0 if os.environ.get("CONTROL") else NODES):
    paths = [word for path in (c.disk(node) / "files").iterdir() for word in ("-P", path)]
    traces.append(
        subprocess.Popen(
            [
                "strace",
                "-f",
                "-o",
                "/dev/null",
                "-p",
                str(c.processes[node].pid),
                *paths,
                "-e",
                "trace=pread64,preadv2",
                "-e",
                "inject=pread64,preadv2:error=EIO",
            ],
            stderr=subprocess.DEVNULL,
        )
    )
    atexit.register(traces[-1].kill)
time.sleep(1)
began, night = time.time(), subprocess.Popen(send(2), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
time.sleep(1)
for trace in traces:
    trace.terminate()
    trace.wait()
said, took = night.communicate()[1], time.time() - began
if night.returncode:
    scene(
        wait(lambda: subprocess.run(send(2), capture_output=True).returncode == 0, 80, 3), "the files did not come back"
    )
    check(
        False,
        f"the release failed after {took:.0f} s, though the same command succeeds after {time.time() - began:.0f} s: {said[-420:]}",
    )
print("the release was saved")
