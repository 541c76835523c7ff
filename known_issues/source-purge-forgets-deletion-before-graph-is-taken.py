#!/usr/bin/env python3
"""A purge decides whether a curator's deletion holds, if a source of quads takes the graph afterwards.

Promised (the specification of sources; guides/corrections.md): a purge changes no later outcome, and only `--again` or a source's first release ends
the edits of a graph.

What happens: a graph is loaded from a plain file, and a curator deletes a wrong value. A source of quads that has had releases then delivers that graph
too. The wrong value stays out, unless there has been a purge in between: then it is asserted again.

Cause: ingest/src/masks.rs, `find`, keeps masks only for graphs that have a source at the purge (`Sources::is_correction`). But a later release of
quads takes a new graph without ending its edits (ingest/src/upload/meaning.rs, `keeps_edits`).
CONTROL=1 purges in neither of the two histories.
"""

from rig import Cluster, check, file
from sources_rig import CONTROL, asserted, ok

outcomes = []
for number, purges in enumerate([False, not CONTROL]):
    c = Cluster(1, port=7400 + 100 * number, flags=["--purge-grace", "0s"])
    trials, lab = (
        '<x:trial> <x:phase> "2" <x:trials> .\n',
        '<x:ann> <x:age> "7" <x:lab> .\n<x:ben> <x:age> "40" <x:lab> .\n',
    )
    ok(c, "ingest", "--replace", "--source", "biobank", file("monday.nq", trials))
    ok(c, "ingest", file("lab.nq", lab))
    ok(c, "update", 'DELETE DATA { GRAPH <x:lab> { <x:ann> <x:age> "7" } }')
    if purges:
        ok(c, "admin", "purge")
    c.command("ingest", "--replace", "--source", "biobank", file("tuesday.nq", trials + lab))
    ok(c, "run")
    outcomes.append(asserted(c))
check(
    outcomes[0] == outcomes[1],
    f"the same requests differ in {sorted(outcomes[0] ^ outcomes[1])}, only because of a purge",
)
print("ok")
