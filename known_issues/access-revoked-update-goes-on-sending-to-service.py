#!/usr/bin/env python3
"""A revoked token's update is not stopped. It goes on reading the closure, and sending patients' values to a SERVICE endpoint.

Promised (P140, P141, operating/access.md): once `admin revoke` has ended, nothing that is sent under that name takes effect, even through a request that was
already open. Answers and waits are broken off, and a token's open requests end with it.
What happens: an update joins patients' codes with an endpoint of --allow-service. After the revocation it is still in `GET /queries`, and the endpoint gets
all the remaining codes. Only its saving is refused, at the very end. The same pattern as a query stops at once.
Cause: `while_admitted` (http/src/access/mod.rs) lets every change go on after its caller is shut out, so that one that is saved is acknowledged. It does not
tell a change that is saved from one that is still being evaluated or uploaded.
CONTROL=1 sends the pattern as a query.
"""

import re
import time
import urllib.parse

from known_rig import ok, secured
from outside_rig import CONTROL, Handler, bearer, in_background, serve
from rig import check, scene, wait

asked = []


class Endpoint(Handler):
    def do_POST(self):
        text = urllib.parse.unquote_plus(self.path + self.rfile.read(int(self.headers["Content-Length"] or 0)).decode())
        asked.append((time.time(), len(set(re.findall(r"code-\d+", text)))))
        time.sleep(0.3)
        self.answer(
            200,
            b'{"head": {"vars": ["code", "name"]}, "results": {"bindings": []}}',
            [("Content-Type", "application/sparql-results+json")],
        )

    do_GET = do_POST


serve(Endpoint, 28700)
cluster, token = secured(workers=1, flags=["--allow-service", "http://127.0.0.1:28700/sparql"])
cluster.put("patients", "".join(f'<x:patient{it}> <x:variant> "code-{it}" .\n' for it in range(6000)))
cluster.run()
where = "WHERE { ?patient <x:variant> ?code SERVICE <http://127.0.0.1:28700/sparql> { ?code <x:name> ?name } }"
kind, text = ("query", "SELECT * " + where) if CONTROL else ("update", "INSERT { ?patient <x:has> ?name } " + where)
headers, ended = {**bearer(token("mallory", "write")), "Content-Type": "application/sparql-" + kind}, []
in_background(lambda: ended.append(cluster.call("POST", "/sparql", text, headers=headers)[0]))
scene(wait(lambda: asked, 20), "the endpoint was not asked")
ok(cluster, "admin", "revoke", "mallory")
revoked_at = time.time()
scene(wait(lambda: ended, 60), "the request did not end")
late = sum(codes for at, codes in asked if at > revoked_at + 2)
check(
    not late,
    f"the request went on for {time.time() - revoked_at:.0f} s after the revocation, and sent {late} more patients' values to the endpoint",
)
