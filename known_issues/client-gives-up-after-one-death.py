#!/usr/bin/env python3
"""With one node long down behind a TCP proxy, a command gives up when ONE node dies under it, and says that two died.

Promised (P181): the commands move on from a node that fails, and give up only "if two nodes die while they work on it".
Cause: a4e2d48d still counts the first broken connection as a death without a probe before it (`dead.is_empty() ||` in client/src/retry.rs).
CONTROL=1 has the node that is down refuse connections.
"""

import atexit
import socket
import subprocess
import threading
import time

from known_rig import CONTROL
from rig import TESSERA, Cluster, check, scene, wait

cluster = Cluster(4, workers=1)


def hang_up(proxy):
    while True:
        with proxy.accept()[0] as client:
            client.recv(65536)


if not CONTROL:
    threading.Thread(target=hang_up, args=[socket.create_server(("127.0.0.1", 8000))], daemon=True).start()
cluster.put(
    "slow", "".join(f"<x:c{n}> <http://www.w3.org/2000/01/rdf-schema#subClassOf> <x:c{n + 1}> .\n" for n in range(400))
)
is_busy = [True]


def busy_once(proxy):
    """Node 0, behind a proxy that answers the first update with 503."""
    while True:
        with proxy.accept()[0] as client:
            time.sleep(0.1)
            request = client.recv(65536)
            if request.startswith(b"POST") and is_busy and is_busy.pop():
                client.sendall(b"HTTP/1.1 503 Busy\r\nConnection: close\r\nContent-Length: 0\r\n\r\n")
                continue
            with socket.create_connection(("127.0.0.1", 7400)) as node:
                node.sendall(request.replace(b"\r\n", b"\r\nConnection: close\r\n", 1))
                client.sendall(node.makefile("rb").read())


listener = socket.create_server(("127.0.0.1", 8001))
for _ in range(4):
    threading.Thread(target=busy_once, args=[listener], daemon=True).start()
urls = f"http://127.0.0.1:8001,http://127.0.0.1:8000,{cluster.url(3)}"
update = subprocess.Popen(
    [TESSERA, "update", "INSERT DATA { <x:a> <x:b> 1 }", "--url", urls],
    stdout=subprocess.PIPE,
    stderr=subprocess.STDOUT,
    text=True,
)
atexit.register(update.kill)
scene(wait(lambda: cluster.json("GET", "/status").get("run"), 30, 0.01), "no run began")
cluster.kill(3)
said = update.communicate(timeout=120)[0]
check(update.returncode == 0, f"one node was killed, and: {said[-220:]!r}")
