#!/usr/bin/env python3
"""One upload that names a large zstd window and then stalls, or 64 that are very slow, keep a node from taking other uploads."""
import socket
from rig import *

cluster = Cluster(1, flags=["--memory", "1GiB"])
# A frame with a window of 128 MiB, and one raw block that is not its last.
line = b"<x:a> <x:p> <x:b> .\n"
frame = bytes.fromhex("28b52ffd0088") + (len(line) << 3).to_bytes(3, "little") + line
stalled = []
for name, count, encoding, start in ("window", 1, "zstd", frame), ("plain", 64, "identity", line):
    for n in range(count):
        stalled.append(socket.create_connection(("127.0.0.1", cluster.port)))
        head = f"PUT /batches/{name}-{n} HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/n-triples\r\nContent-Encoding: {encoding}\r\n"
        stalled[-1].sendall(f"{head}Content-Length: 1000000\r\n\r\n".encode() + start)
    time.sleep(2)
    status = cluster.call("PUT", f"/batches/after-{name}", line)[0]
    check(status == 201, f"beside {count} stalled uploads ({encoding}), a batch of one triple gets {status}")
