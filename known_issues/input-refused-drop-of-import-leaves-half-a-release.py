#!/usr/bin/env python3
"""A release that drops a protected import fails with "nothing was changed", after it has been saved. The next run publishes half of it.

Promised: P194, a release is saved whole or not at all; P240, its imports are parts of it; datasets.md, a write that would change another graph "is
refused whole".
Happens: <x:upper> is protected. A release of its importer drops it. `ingest` fails with "nothing was changed, as <x:upper> is protected", and so
does each repetition. But the importer's new rows are saved and published. With --dataset, and an import outside it, it is the same.
Cause: the emptying is a request of its own after the release (cli/commands/ingest/dropped.rs), and nothing checks beforehand that it is allowed.
"""

from clients_rig import IMPORTS, holds, needed, release, with_upper_ontology
from known_rig import CONTROL, ok
from rig import check

cluster = with_upper_ontology()
needed(release(cluster, "onto", f"<x:onto> {IMPORTS} <x:upper> ; <x:edition> 1 ."))
cluster.run()
if not CONTROL:
    ok(cluster, "admin", "protect", "x:upper")
done = release(cluster, "onto", "<x:onto> <x:edition> 2 .")
cluster.run()
check(
    done.returncode == 0 or not holds(cluster, "<x:onto> <x:edition> 2"),
    f"the release is published, though ingest exited with {done.returncode}: {done.stderr.strip()}",
)
