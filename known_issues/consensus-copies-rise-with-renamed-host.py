#!/usr/bin/env python3
"""Several nodes of ONE machine are restarted in turn under a new machine name (the host was renamed, or they move to another host one by one).

A user sees: afterwards every batch gets 503, "a batch must be saved on 2 machines, but too few are up". 0.2 went on with one copy.
Meanwhile: `tessera admin copies --batch 1 --segment 1`; or stop all of that machine's nodes before starting any under the new name.
Cause: halfway there are two machines, so the copies grow to 2, and only an operator may lower them (interface.md). That moment cannot be told from
a real move to a second machine, where they must grow (consensus-copies-do-not-grow). Nothing is lost, and no answer is wrong.
"""
from rig import *


class OneHost(Cluster):
    name = "old"

    def start(self, node):
        command = [TESSERA, "node", "--data", self.disk(node), "--listen", self.address(node), "--workers", "2", "--memory", "2GiB",
                   "--seeds", ",".join(map(self.address, range(3))), "--machine", self.name]
        log = open(self.folder / f"{node}.log", "ab")
        self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)


c = OneHost(3)
c.name = "new"
for node in range(3):
    c.kill(node)
    c.start(node)
    scene(wait(lambda: c.call("GET", "/readyz", node=node)[0] == 200, 60), "a node did not come back")
    time.sleep(1)
put = lambda: c.call("PUT", "/batches/a", "<x:s> <x:p> <x:o> .\n")
check(wait(lambda: put()[0] in (200, 201), 10), f"after a rolling restart a batch gets {put()[2]}")
