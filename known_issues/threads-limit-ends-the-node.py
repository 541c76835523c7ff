#!/usr/bin/env python3
"""A node that cannot start a thread for some seconds panics and exits, and answers reads with 500.

Promised: a node does not crash or panic (P59), and whatever may succeed later is a 503 (P58). A shortage of descriptors or of disk costs
only time. Threads are limited alike, by systemd's TasksMax, a pod's pids limit or RLIMIT_NPROC, and no document names a need.

Instead: small updates go on while the limit is now and then set to the number of threads that the node has. A merge starts a thread, which fails, and the node
ends with "a task panicked; stopping the node".

Cause: run/src/merge/mod.rs, `carry_out`, calls `thread::spawn`, which panics, in a task of `Node::spawn`. The same mistake
in node/src/priority.rs (`in_background`), node/src/files/store.rs (`side_by_side`) and query/src/closure/export.rs gives the 500s.
"""

import os
import shutil
import subprocess
import threading
import time

from rig import TESSERA, TMP, Cluster, check

USER = 61000 + os.getpid() % 4000
os.chmod(TMP, 0o777)
shutil.copy(TESSERA, TMP / "tessera")


class Unprivileged(Cluster):
    def start(self, node):
        os.chmod(self.folder, 0o777)
        log = open(self.folder / f"{node}.log", "ab")
        command = [TMP / "tessera", "node", "--data", self.disk(node), "--listen", self.address(node), "--workers", "2"]
        self.processes[node] = subprocess.Popen(
            command,
            stdout=log,
            stderr=log,
            start_new_session=True,
            user=USER,
            group=USER,
            cwd=TMP,
            env={"TESSERA_MEMORY": "2GiB"},
        )


def limit(threads):
    subprocess.run(
        ["prlimit", "--pid", str(c.processes[0].pid), f"--nproc={threads}:"], user=USER, group=USER, check=True
    )


def threads():
    return int(
        subprocess.run(["ps", "-L", "--no-headers", "-u", str(USER)], capture_output=True, text=True).stdout.count("\n")
    )


c = Unprivileged(1)
statuses, is_over = set(), False


def update(client):
    for number in range(10**6):
        if is_over:
            return
        statuses.add(c.update(f"INSERT DATA {{ <x:s{client}-{number}> <x:p> <x:o> }}")[0])
        time.sleep(0.02)


threading.Thread(target=update, args=[0], daemon=True).start()
end = time.time() + 40
while time.time() < end and c.processes[0].poll() is None:
    time.sleep(0.5)
    if not os.environ.get("CONTROL") and c.processes[0].poll() is None:
        limit(threads())
        time.sleep(1.5)
        if c.processes[0].poll() is None:
            limit(4000)
is_over = True
check(c.processes[0].poll() is None, f"the node has ended: {c.log(0).splitlines()[-1]}")
check(500 not in statuses, "an update got 500")
print("the node lives", statuses)
