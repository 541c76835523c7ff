#!/usr/bin/env python3
"""A node that is cut off goes on sending patients' data to a token whose revocation has been acknowledged.

Promised (P140, promises 7, operating/access.md): once `admin revoke` has ended, answers and waits are broken off, also for a request that was already open,
and on a node that is cut off. "A node without a quorum cannot learn of a revocation, so it refuses every token."
What happens: an export is under way from a node, which is then cut off from the others. The operator revokes the token, with status 0. That node
refuses new requests, but goes on with the export, however much later, until it needs a partition from another node. Without the cut the export
is broken off at once. GET /batches/ID/content behaves alike. Here each node has each segment, so that the scene does not depend on their places.
Cause: `Caller::until_shut_out` (http/src/access/caller.rs) watches only the node's own copy of the catalog, and the token's end. It does not end
when the node has lost touch with the quorum, and `admin revoke` waits for no lease.
CONTROL=1 leaves the links alone.
"""

import http.client
import os
import random
import subprocess
import time
from pathlib import Path

from known_rig import CONTROL, bearer, begin, ok
from rig import TESSERA, Cluster, check, file, scene, tessera

ROWS, MANY, bits = 60_000, 6000, random.Random(1).getrandbits


class Grouped(Cluster):
    """Node 3 runs in a group of its own, by which the firewall knows its calls."""

    def start(self, node, **named):
        os.setegid(54321 if node == 3 else 0)
        super().start(node, **named)
        os.setegid(0)


# So that little can lie in the sockets' buffers. It holds only in this script's network namespace.
for way in ("wmem", "rmem"):
    Path(f"/proc/sys/net/ipv4/tcp_{way}").write_text("4096 131072 262144")
secret = file("secret", "0123456789abcdef" * 2)


def token(name, role):
    return tessera("token", "--secret-file", secret, "--name", name, "--role", role).stdout.strip()


cluster = Grouped(4, flags=["--secret-file", secret], token=token("operator", "admin"), workers=1)
ok(cluster, "admin", "copies", "--segment", "4")
cluster.put("patients", "".join(f'<x:patient{row}> <x:notes> "{bits(2400):x}" .\n' for row in range(ROWS)))
cluster.run()
cluster.healthy()

leaked = token("mallory", "read")
answer = begin(cluster, "GET", "/versions/latest/triples", bearer(leaked), node=3).getresponse()
scene(answer.status == 200, f"the export got {answer.status}")
before = answer.read(100_000).count(b"\n")
if not CONTROL:
    rules = """table inet link { chain out { type filter hook output priority 0;
        tcp dport 7431-7439 drop; tcp sport 7431-7439 drop; meta skgid 54321 tcp sport != 7430 drop; }; }"""
    scene(subprocess.run(["nft", "-f", "-"], input=rules, text=True).returncode == 0, "nft")
# A slow reader, who goes on all the while.
revocation = subprocess.Popen(
    [TESSERA, "admin", "revoke", "mallory", "--url", cluster.url(0), "--token", cluster.token],
    stdout=subprocess.DEVNULL,
)
after, ended_at = 0, None
try:
    while revocation.poll() is None:
        before += answer.read(20_000).count(b"\n")
        time.sleep(0.1)
    ended_at = time.time()
    while after < MANY and (piece := answer.read(20_000)):
        after += piece.count(b"\n")
        time.sleep(0.04)
except (http.client.HTTPException, OSError):
    pass
scene(revocation.wait() == 0, "the revocation failed")
check(
    after < MANY,
    f"the revoked token got another {after} rows after `admin revoke` had ended, the last {time.time() - (ended_at or 0):.0f} s later",
)
