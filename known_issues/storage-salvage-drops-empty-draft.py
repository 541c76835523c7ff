#!/usr/bin/env python3
"""`salvage` of a sound, current disk silently leaves out the empty draft of a quiet night, so the job's `draft publish` then fails.

Expected: salvage gets everything (P82, P112), as `backup` does. Likely cause: the history file knows a draft only by its changes.
CONTROL=1 uses `backup` instead.
"""

from known_rig import CONTROL, ok
from rig import TMP, Cluster, check, file, scene

old = Cluster(1, workers=1)
job = ["ingest", file("f.nt", "<x:a> <x:p> <x:b> .\n"), "--graph", "x:g", "--replace"]
ok(old, *job)
old.run()
ok(old, *job, "--draft", "night")
scene(old.call("GET", "/drafts/night")[0] == 200, "no draft")
if CONTROL:
    ok(old, "backup", TMP / "saved")
else:
    old.put("later", "<x:c> <x:p> <x:d> .\n")
    old.stop()
    ok(old, "salvage", old.disk(0), "--to", TMP / "saved")
new = Cluster(1, workers=1, port=7500)
ok(new, "restore", TMP / "saved", "--last-seen", 9)
done = new.command("draft", "publish", "night")
check(done.returncode == 0, f"the draft is gone: {done.stderr[-200:]}")
