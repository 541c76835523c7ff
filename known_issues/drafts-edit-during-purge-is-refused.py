#!/usr/bin/env python3
"""A draft that gets an edit while a purge runs is refused for a live correction of another graph.

Promised: a draft conflicts only if a live change that it has not seen is of one of its own rows or heads.
Instead: the publication gets 409, "has not seen some live changes". Nothing is lost.
Meanwhile: publish with `--if-match`.
Cause: the edit came too late for the purge to compare it, and `conflict_across_purge` takes the purged correction to reach its graph.
"""

import threading

from known_rig import ok
from rig import Cluster, check, scene, wait

c = Cluster(1, env={"TESSERA_FAILPOINTS": "purge-before-rewrite=sleep:5000@1"}, workers=1)
ok(c, "update", "INSERT DATA { GRAPH <x:lab> { <x:ann> <x:age> 7 } }")
ok(c, "update", "--draft", "night", "INSERT DATA { GRAPH <x:notes> { <x:night> <x:is> 1 } }")
ok(c, "update", "DELETE DATA { GRAPH <x:lab> { <x:ann> <x:age> 7 } }")
purge = threading.Thread(target=ok, args=(c, "admin", "purge"))
purge.start()
scene(wait(lambda: "failpoint purge-before-rewrite" in c.log(0), 60), "the purge did not begin")
ok(c, "update", "--draft", "night", "INSERT DATA { GRAPH <x:notes> { <x:night> <x:is> 2 } }")
purge.join()
done = c.command("draft", "publish", "night")
check(done.returncode == 0, done.stderr.strip())
