#!/usr/bin/env python3
"""With a --collect-after well above its default of 2s, a run that needs the room of old changes fails as "about to fill the disks".

Nothing is lost or wrong. Meanwhile: keep the default, or run again once that time has passed. The script needs the right to mount a tmpfs.

Promised (docs/runs.md): all large steps "go before a run is stopped for filling the disks".
Cause: catalog/src/coordinator/tracker.rs gives the nodes a fixed FREEING_TIME of 5 s, but node/src/files/collect.rs waits for --collect-after.
"""
from rig import *
import random


class OnSmallDisk(Cluster):
    def start(self, node):
        self.disk(node).mkdir()
        scene(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "tmpfs", self.disk(node)]).returncode == 0, "cannot mount")
        atexit.register(subprocess.run, ["umount", "-l", self.disk(node)])
        super().start(node)


c = OnSmallDisk(1, rules=[file("pairs.n3", "{ ?a <e:in> ?g . ?b <e:in> ?g } => { ?a <e:meets> ?b } .")], flags=["--collect-after", "30s"])
name = lambda bits=random.Random(1).getrandbits: f"<e:{bits(64):x}>"
c.put("base", "".join(f"{name()} <e:p> {name()} .\n" for _ in range(60000)))
c.run()
for _ in range(12):
    scene(c.command("run", "--rebuild").returncode == 0, "a rebuild failed")
    time.sleep(0.5)
c.put("crowd", "".join(f"<e:m{n}> <e:in> <e:g> .\n" for n in range(4200)))
first = c.command("run")
if first.returncode:
    time.sleep(35)
    scene(c.command("run").returncode == 0, "the run does not fit at all")
check(first.returncode == 0, f"a run that fits was stopped: {first.stderr[-330:]}")
