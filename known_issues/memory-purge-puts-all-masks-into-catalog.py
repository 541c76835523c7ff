#!/usr/bin/env python3
"""A purge after a large deletion from a source's graph takes every node past --memory, since the catalog gets a hash of each deleted triple.

Promised (docs/sizing.md): --memory covers the node, also in purges. docs/reference/limits.md has no limit for the triples that edits delete, and
"a batch may be of any size". docs/guides/erasing.md: to be rid of some data, delete it and purge.
Instead: a curator deletes one property of a source's records, such as the dates of birth, and the operator purges. The leader collects a mask for each deleted
triple, and proposes them as one entry of the log. It takes about 230 bytes for each, and each other node 155, so they all go past --memory together. Machines with only that
memory kill them, and the next leader begins the same purge again. The catalog keeps 21 bytes a triple for good, and each later release unpacks them all again.
Cause: ingest/masks.rs `find` bounds the `Standings` by shares, but adds each share's masks to `Place::all` and `Place::by_batch`, which have no bound.
COMMAND_BYTES never divides one batch's record. writes/masks.rs `Masks` takes about 70 bytes for each.
CONTROL=1 loads the same file without --replace, so that the graph has no source and needs no masks.
"""

import threading
import time

from limits_rig import Peaks, count, everywhere
from rig import TMP, Cluster, check, scene, wait
from stress_rig import CONTROL, E

MEMORY_MIB, PEOPLE = 1024, 7_000_000
cluster = Cluster(3, rules=["rdfs"], flags=["--memory", f"{MEMORY_MIB}MiB", "--purge-grace", "0s"], workers=1)
with open(TMP / "people.nt", "w") as data, open(TMP / "births.rdfp", "w") as patch:
    data.writelines(f'<urn:p:{n}> <urn:born> "{n % 3000}" .\n<urn:p:{n}> <urn:id> "P{n}" .\n' for n in range(PEOPLE))
    patch.writelines(f'D <urn:p:{n}> <urn:born> "{n % 3000}" .\n' for n in range(PEOPLE))
for step in [
    ["ingest", *["--replace"] * (not CONTROL), "--graph", E + "people", TMP / "people.nt"],
    ["run"],
    ["ingest", "--graph", E + "people", TMP / "births.rdfp"],
    ["run"],
]:
    scene((done := everywhere(cluster, *step))[0] == 0, done)
time.sleep(3)
peaks, outcome = Peaks(cluster), []
threading.Thread(target=lambda: outcome.append(everywhere(cluster, "admin", "purge", timeout=400)), daemon=True).start()
wait(lambda: outcome or max(peaks.seen.values(), default=[0])[0] > 1.2 * MEMORY_MIB, 410)
seen = [it[0] for it in peaks.take()]
check(
    max(seen) < 1.2 * MEMORY_MIB,
    f"nodes with --memory {MEMORY_MIB}MiB have taken {seen} MiB in a purge of {PEOPLE:,} deleted triples"
    + ("" if outcome else ", which is still going on"),
)
check(outcome and outcome[0][0] == 0 and count(cluster) == PEOPLE, f"the purge ended with {outcome}")
print(f"ok: at most {seen} MiB")
