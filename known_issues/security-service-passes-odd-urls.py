#!/usr/bin/env python3
"""SERVICE passes on to an allowed host what some servers read as an update, or as a way out of the allowed path."""
import http.server, threading
from rig import *

asked = []


class Endpoint(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        asked.append(self.path)
        self.send_error(404)

    do_GET = do_POST


threading.Thread(target=http.server.HTTPServer(("127.0.0.1", 8000), Endpoint).serve_forever, daemon=True).start()
cluster = Cluster(1, flags=["--allow-service", "http://127.0.0.1:8000/sparql"])
for rest in "?x=1;update=CLEAR%20ALL", "/%c0%ae%c0%ae/admin":
    cluster.query(f"SELECT * {{ SERVICE <http://127.0.0.1:8000/sparql{rest}> {{ ?s ?p ?o }} }}")
check(not asked, f"the endpoint was asked for {asked}")
