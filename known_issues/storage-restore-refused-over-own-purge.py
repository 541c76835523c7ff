#!/usr/bin/env python3
"""If the cluster has purged since its history forked, a restore from the node that returns may be refused, although nothing would be missing.

Promised (docs/operating/lost-history.md): the directories of the nodes named are enough, and the restore is refused if something would still be missing.

Instead: that node learns of the cluster's purge, but has not got every chunk that the purge has rewritten. `restore` says that the cluster
"would still lack what a purge left" of a batch that it has whole. A salvage from all directories is restored.

Cause: both sides number their versions alike, so `rewritten_there` in catalog/src/lost.rs takes any purge since the fork for a lost one.
See journal/bugs/purges-around-a-fork.md.
"""
from fork import *

c = Cluster(3, workers=1)
c.put("donors", '<x:donor-7> <x:name> "Ada" .\n<x:donor-8> <x:name> "Bob" .\n')
c.put("objection", 'D <x:donor-7> <x:name> "Ada" .\n', headers={"Content-Type": "application/rdf-patch"})
begin_lost_history(c)
mark(c, "lost-first")
c.run()
roll_back(c)
shutil.copytree(c.disk(2), TMP / "returned")
go_on(c)
cli(c, "admin", "purge")
bring_back_last_node(c)

# Its directory as it is until some copy happens to be moved there.
shutil.copy(c.disk(2) / "history", TMP / "returned")
cli(c, "salvage", TMP / "returned", "--partial", "--to", TMP / "lost")
restored = c.command("restore", TMP / "lost", "--last-seen", 9)
check("what a purge left of" not in restored.stderr, f"no purge was lost, and yet: {restored.stderr.strip()}")
scene(restored.returncode == 0, f"restore: {restored.stderr[-300:]}")
subjects = sorted(line.split()[0] for line in c.export())
check(subjects == ["<x:donor-8>", "<x:in-common>", "<x:lost-first>", "<x:lost-last>", "<x:saved-since>"], f"the restored version tells of {subjects}")
