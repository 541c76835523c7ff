#!/usr/bin/env python3
"""Old disks lose the rules that release 0.4 saved in a draft, and publish the draft with others. No alarm is raised.

Expected: the node that has the lost change raises the alarm when it returns. Cause: 0.4 gave such a change no id, so the disks are as if
the later rules had replaced it (journal/bugs/drafts-of-0.4-left-too-few-traces.md). CONTROL=1 sets no other rules.
The disks are those of the story `forked` in crates/cli/tests/data-0.4/make.py, whose other draft raises an alarm in any case.
"""

import shutil
import tarfile
from pathlib import Path

from known_rig import CONTROL, ok
from rig import Cluster, check, scene, wait

c = Cluster(3, workers=1, init=False)
c.stop()
for node in range(3):
    shutil.rmtree(c.disk(node))
with tarfile.open(Path(__file__).resolve().parent.parent / "crates/cli/tests/data-0.4/forked.tar.gz") as disks:
    disks.extractall(c.folder, filter="data")
for node in range(2):
    c.start(node, seeds=range(2))
if not CONTROL:
    ok(c, "admin", "rules", "owl-horst", "--draft", "rules")
ok(c, "draft", "publish", "rules")
c.start(2, seeds=range(2))
scene(wait(lambda: b"of draft tidy" in c.call("GET", "/status")[2], 90), "node 2 has not reported")
check(b"of draft rules" in c.call("GET", "/status")[2], "the lost rules of the draft are not reported")
