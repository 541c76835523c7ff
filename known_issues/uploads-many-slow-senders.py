#!/usr/bin/env python3
"""Slow uploads from 64 addresses keep all others away from a node, for as long as they go on.

Promised (docs/operations.md, "Limits on clients"): slow uploads give way when others wait.
Instead: a node reads 64 uploads at once, and a sender's only one keeps its turn while it has 1,000 bytes a second. A sender is a
token's name at an address, so one writer with 64 addresses will do. Everybody else gets 503 after 30 seconds.
Meanwhile: name several nodes in --url. Queries and runs go on.
"""
import socket, threading
from rig import *

TURNS, COMMENT = 64, b"#" * 1999 + b"\n"
cluster = Cluster(1)
slow = []


def trickle():
    while True:
        for connection in list(slow):
            try:
                connection.sendall(COMMENT)
            except OSError:
                slow.remove(connection)
        time.sleep(0.2)


threading.Thread(target=trickle, daemon=True).start()
for number in range(TURNS):
    connection = socket.create_connection(("127.0.0.1", cluster.port), source_address=(f"127.0.1.{number + 1}", 0))
    connection.sendall(f"PUT /batches/slow-{number} HTTP/1.1\r\nHost: {cluster.address(0)}\r\n"
                       f"Content-Type: application/n-triples\r\nContent-Length: {1 << 30}\r\n\r\n".encode())
    slow.append(connection)
# One that overtakes a slow one is saved.
for number in range(20):
    status, _, text = cluster.call("PUT", f"/batches/quick-{number}", "<x:a> <x:b> <x:c> .")
    check(b"busy with other uploads" not in text, f"{len(slow)} slow uploads kept another out for 30 s, and it got {status}")
    time.sleep(0.5)
print("ok")
