#!/usr/bin/env python3
"""If one read of its log fails while a node starts, the node says that the catalog is lost, for as long as it runs.

Promised: once the faults are over, the cluster heals without an operator (P60), and a file that cannot be read costs time (P67).

Instead: after a stop of the whole cluster, the first read of the log gives EIO, as when the storage is still coming up. The file is sound, and
reads well from then on. The node never tries again. A cluster of one answers 503 for good, and sends the operator to `tessera salvage`. With
NODES=3, and the fault on two of them, it asks for other disks or an override. A mere restart would do, which no message says.

Cause: consensus/src/raft/earlier.rs, `best_log`, only logs the error, and `InstanceLogs::load` runs once.
instances.rs, `scrub_logs`, looks at the files again only if it has a log in memory.
"""

import os
import subprocess
import time

from rig import TMP, Cluster, check, wait

NODES = int(os.environ.get("NODES", 1))
c = Cluster(NODES, workers=1)
c.put("genes", "<x:a> <x:p> <x:b> .\n")
c.run()
c.stop()

traces = []
for node in range(NODES):
    c.start(node)
    if node < 2 and not os.environ.get("CONTROL"):
        # Started again under strace, with the same command line.
        command = c.processes[node].args
        c.kill(node)
        paths = [word for path in (c.disk(node) / "catalog").glob("*.seat") for word in ("-P", path)]
        log = open(c.folder / f"{node}.log", "ab")
        c.processes[node] = subprocess.Popen(
            [
                "strace",
                "-f",
                "-o",
                TMP / f"trace{node}",
                *paths,
                "-e",
                "trace=pread64",
                "-e",
                "inject=pread64:error=EIO:when=1",
                *command,
            ],
            stdout=log,
            stderr=log,
            start_new_session=True,
            env={**os.environ, "TESSERA_MEMORY": "2GiB"},
        )
        traces.append(TMP / f"trace{node}")


def answers():
    return c.query("ASK { <x:a> <x:p> <x:b> }")[0] == 200


if not wait(answers, 40, 1):
    said, failures = c.call("GET", "/readyz")[2][-150:], [trace.read_text().count("INJECTED") for trace in traces]
    c.stop()
    time.sleep(1)
    for node in range(NODES):
        c.start(node)
    check(
        False,
        f"40 s after {failures} failed reads the cluster says {said}. After a restart it {'answers' if wait(answers, 30) else 'does not answer'}",
    )
print("the cluster answers")
