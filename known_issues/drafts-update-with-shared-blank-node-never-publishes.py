#!/usr/bin/env python3
"""A draft whose update puts one new blank node into two graphs gets 409 after any live write at all, although its effect has not changed.

Promised: publishing is a 409 only if an update "would add or delete other triples on the latest version" (P116). Release 0.5 publishes it.
What happens: the request adds a blank address, and then a blank note on that address, which two graphs share. After a live write to an unrelated
subject, `draft publish` says that the update "would have another effect". Sending it again, as advised, fails alike after the next live write.
Cause: crates/query/src/sparql/new_nodes.rs, `Labeller::by_chance`, draws the label of a node that is in several graphs. `Deciding::hash` in
chance.rs gives no digest for a solution with a node from `INSERT DATA`, so crates/http/src/draft_checks.rs compares the rows, labels and all.
CONTROL=1 keeps the note in one graph.
"""

import os

from rig import Cluster, check, scene

OTHER = "x:people" if os.environ.get("CONTROL") else "x:provenance"
cluster = Cluster(nodes=1, rules=["rdfs"])
cluster.put("first", '<x:ann> <x:name> "Ann" .\n')
cluster.run()
status = cluster.update(
    f"""INSERT DATA {{ GRAPH <x:people> {{ <x:ann> <x:address> [ <x:town> "Bath" ] }} }} ;
    INSERT {{ GRAPH <x:people> {{ ?address <x:note> _:note }} GRAPH <{OTHER}> {{ _:note <x:from> "form 12" }} }} WHERE {{ <x:ann> <x:address> ?address }}""",
    draft="edit",
)[0]
scene(status == 200, f"the draft's update got {status}")
scene(cluster.update("INSERT DATA { <x:unrelated> <x:p> 1 }")[0] == 200, "the live write failed")
done = cluster.command("draft", "publish", "edit")
check(done.returncode == 0, f"an unrelated write stops the draft: {done.stderr.strip()[:300]}")
