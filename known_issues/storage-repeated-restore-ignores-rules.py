#!/usr/bin/env python3
"""A `restore` that has begun is repeated with other `--rules`. It succeeds, says nothing of them, and publishes a closure under the first rules.

Promised (`tessera restore --help`): `--rules` gives other rules than the backup's. So they apply, or the command fails.

Cause: `begin_restore` in catalog/src/restore.rs takes a request with the same backup and `--last-seen` for a repeat, whatever its rules.
"""
from rig import *

place = TMP / "backups"
old = Cluster(1)
old.put("first", "<x:a> <x:p> <x:b> .\n")
old.run()
scene(old.command("backup", place).returncode == 0, "there is no backup")

# Without its chunk, the first try stops after it has begun.
new, restore = Cluster(1, port=7500), ("restore", place, "--last-seen", 10)
(place / "chunks").rename(TMP / "chunks")
first = new.command(*restore)
scene(first.returncode != 0 and "sending 1 of 1" in first.stderr, f"the first try: {first.stderr[-300:]}")
(TMP / "chunks").rename(place / "chunks")

again = new.command(*restore, "--rules", file("mine.n3", "{ ?s <x:p> ?o } => { ?s <x:q> ?o } .\n"))
if again.returncode == 0:
    check(new.select("ASK { <x:a> <x:q> <x:b> }"), f"restore --rules mine.n3 succeeded, and the rules are {new.json('GET', '/status')['rules']}")
else:
    scene("rules" in again.stderr, again.stderr[-300:])
