#!/usr/bin/env python3
"""While one ontology waits in a draft with a new edition of a shared import, no other ontology that has that edition can be released.

Promised: P194 and P240, `ingest --replace` makes the files and their imports the source's head; a draft changes nothing live; P181, status 2 only
if trying again cannot help. P117 refuses a draft's id, but this user has sent nothing to a draft, and names no id.
Happens: a curator puts ontology A, which imports <x:upper>, into a draft for review. The nightly job of ontology B, which imports it too, exits
with 2 for as long as that draft is open, and saves nothing. The advice, "send this under another id", does not work: --id is only the importer's.
Cause: an import's id is derived from its file and graph, and not from its importer. cli/commands/ingest/ids.rs:next_id steps over an id that a draft
has only if `GET /batches/ID` gives 409, which it does only for a request in another draft.
"""

from clients_rig import IMPORTS, TUBE, holds, needed, release, with_upper_ontology
from known_rig import CONTROL
from rig import check

cluster = with_upper_ontology()
needed(release(cluster, "a", f"<x:a> {IMPORTS} <x:upper> .", *([] if CONTROL else ["--draft", "review"])))
text = f"<x:b> {IMPORTS} <x:upper> . {TUBE}"
done = release(cluster, "b", text)
if done.returncode:
    done = release(cluster, "b", text, "--id", "another")
cluster.run()
check(
    holds(cluster, "<x:tube> a <x:Sample>"),
    f"B's release exits with {done.returncode}, also under another id: {done.stderr.strip().splitlines()[-1:]}",
)
