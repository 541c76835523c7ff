#!/usr/bin/env python3
"""After a restore, a repeated publication with its draft's id gets 404, as if the draft had been discarded.

Expected (drafts.md): it gets the first answer.
Cause: a backup does not have the id of the draft that a version came from, since a new cluster hands out the same ids again.
"""

from known_rig import ok
from rig import TMP, Cluster, check

old, new = Cluster(1, workers=1), Cluster(1, workers=1, port=7500)
old.put("edit?draft=night", "<x:a> <x:b> <x:c> .\n")
path = f"/drafts/night/publish?id={old.json('GET', '/drafts/night')['id']}"
old.raw("POST", path)
ok(old, "backup", TMP / "backup")
ok(new, "restore", TMP / "backup", "--last-seen", 1)
status = new.call("POST", path)[0]
check(status == 200, f"the retry got {status}")
