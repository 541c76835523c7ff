#!/usr/bin/env python3
"""Slow uploads from twice as many addresses as a node has turns keep others away from it.

Promised (docs/operations.md, "Limits on clients"): slow uploads give way when others wait.
Instead: a quarter of the turns is freed every 12 seconds or so, but goes to the slow senders that are ahead in the queue.
A node with 1 GiB has 32 turns, so 64 senders will do. The next gets 503 after 30 seconds.
Meanwhile: name several nodes in --url. Queries and runs go on.
"""
import socket, threading
from rig import *

SENDERS, COMMENT = 64, b"#" * 1999 + b"\n"
cluster = Cluster(1, env={"TESSERA_MEMORY": "1GiB"})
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
for number in range(SENDERS):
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
