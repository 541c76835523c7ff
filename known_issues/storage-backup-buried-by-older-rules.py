#!/usr/bin/env python3
"""A cluster whose history lacks only a change of rules backs up over the backup that has it. With `--keep 1` those rules are then gone.

Promised: nothing that was confirmed as saved is lost. A history that lacks a batch, a withdrawal or a purge of the last backup is refused.

Instead: a cluster is restored from the backup before the change, and backs up to the same place. That succeeds, and no manifest has the rule.

Cause: `check_not_buried` in cli/src/commands/backup/mod.rs compares only batches. A history has its current rules, and not their changes.
"""
from rig import *

place = TMP / "backups"


def succeeds(cluster, *args):
    done = cluster.command(*args)
    scene(done.returncode == 0, f"{args[0]}: {done.stderr[-300:]}")
    return done.stdout.strip()


def derives_after_restore(port, last_seen, *options):
    cluster = Cluster(1, port=port)
    succeeds(cluster, "restore", place, "--last-seen", last_seen, *options)
    return cluster, cluster.select("ASK { <x:a> <x:q> <x:b> }")


old = Cluster(1)
old.put("first", "<x:a> <x:p> <x:b> .\n")
old.run()
before = succeeds(old, "backup", place)
succeeds(old, "admin", "rules", file("mine.n3", "{ ?s <x:p> ?o } => { ?s <x:q> ?o } .\n"))
succeeds(old, "backup", place)
scene(derives_after_restore(7500, 10)[1], "the second backup lacks the rule")

poorer, derives = derives_after_restore(7600, 10, "--backup", before)
scene(not derives, "the first backup has the rule")
poorer.command("backup", place, "--keep", 1)
check(derives_after_restore(7700, 20)[1], "the last backup has the older rules again, and the one with the change was deleted")
