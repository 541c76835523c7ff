#!/usr/bin/env python3
"""`admin remove` of a stopped node ends while segments still have one copy, so replacing machines one at a time, by the book, destroys a tag.

Promised: "A removal waits until the data has moved" (P70); disks can be replaced one at a time (P254); a tag keeps its version (P122, P186).
docs/operating/maintenance.md: "A node with an empty disk at a new address is a new member, and is ready at once. Then `tessera admin remove`
the old one, which waits for the copies." The command's help: "wait until its data has its copies elsewhere".
Instead: once the old node has been silent for `--gone-after` (15 s), the command waits only for the batches' chunks. It exits with 0, and the
new node is ready, while segments of the latest and the tagged versions have a single copy. The next machine's turn takes that copy for good.
It takes copying that lasts over 15 s, for which a slow link stands in here, and an old node whose chunks are replaced before its segments, as
when it has few. A node fetches chunks last, so with many chunks on the old node the gap is small.
Cause: `Catalog::remove` (crates/catalog/src/members/nodes.rs) calls each segment of a node that is gone `replaceable`, even if another node has
it and it is being copied, and although tagged and earlier versions are never computed again.
CONTROL=1 also waits, after the removal, until the status has no copies missing.
"""

import os
import shutil
import signal
import subprocess

from operator_rig import CONTROL, cli
from rig import Cluster, check, scene, wait

os.environ["TESSERA_MEMORY"] = "1GiB"
c = Cluster(5, rules=["rdfs"], workers=1)
SUB, TYPE = "<http://www.w3.org/2000/01/rdf-schema#subClassOf>", "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>"
c.put(
    "a",
    "".join(f"<x:C{i}> {SUB} <x:C{i + 1}> .\n" for i in range(12))
    + "".join(f"<x:{os.urandom(8).hex()}> {TYPE} <x:C{i % 12}> .\n" for i in range(60000)),
)
c.run()
c.raw("PUT", "/tags/cited")


def count(node):
    return c.query("SELECT (COUNT(?s) AS ?n) { ?s ?p ?o FILTER(STRLEN(STR(?s)) > 0) }", node, version="cited")


before = count(0)[2]
c.run("?rebuild=true")
c.healthy()


def files(node):
    return list((c.disk(node) / "files").iterdir())


def names(nodes):
    return {it.name for node in nodes for it in files(node)}


first = min(range(5), key=lambda n: sum(it.read_bytes()[:4] == b"TSCH" and it.stat().st_size for it in files(n)))
scene(
    subprocess.run(
        "ip link set lo mtu 1500 && tc qdisc add dev lo root tbf rate 1500kbit burst 32kb latency 50ms", shell=True
    ).returncode
    == 0,
    "tc",
)


def replace(old, new):
    c.kill(old)
    shutil.rmtree(c.disk(old))
    c.start(new)
    scene(wait(lambda: c.call("GET", "/readyz", node=new)[0] == 200, 60), "the new node is not ready")
    cli(c, "admin", "remove", c.address(old), node=new, timeout=200)


replace(first, 5)
short = c.json("GET", "/status", node=5)["under_replicated"]
second = max(set(c.processes) - {5}, key=lambda n: len(names([n]) - names(set(c.processes) - {n})))
if not CONTROL:
    c.signal(second, signal.SIGKILL)
subprocess.run("tc qdisc del dev lo root", shell=True)
if CONTROL:
    c.healthy()
replace(second, 6)
code, _, body = wait(lambda: (answer := count(5))[0] not in (0, 503) and answer, 8) or count(5)
check(
    code == 200 and body == before,
    f"`admin remove` ended with {short} files short of copies. After the next machine was replaced, the tag gives {code}: {body[-200:]}",
)
