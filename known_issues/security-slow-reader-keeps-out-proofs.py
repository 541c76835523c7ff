#!/usr/bin/env python3
"""A client that slowly reads 21 MiB of proofs (at 1 GiB; 64 MiB at 12 GiB) keeps all others from getting a large one on that node.

A user sees `tessera explain` retry with "too many large proofs at once" (503), for a proof of over 1 MiB of terms. No answer is wrong.
Meanwhile: ask another node (name several in --url), or revoke the slow reader's token. A client that reads nothing is cut off after 60 s.
Cause: read/src/explain.rs holds a proof's room until its client has read it, and neither bounds how slowly nor divides it among tokens.
"""
import socket, threading
from rig import *

cluster, long = Cluster(1, flags=["--memory", "1GiB"]), f"<x:{'a' * (4 << 20)}>"
cluster.put("data", f"<x:x> {long} <x:y> .\n{long} <http://www.w3.org/2000/01/rdf-schema#subPropertyOf> <x:q> .\n")
cluster.run()
path = "/explain?" + urllib.parse.urlencode({"s": "<x:x>", "p": "<x:q>", "o": "<x:y>"})


def drip(slow):
    while slow.recv(1 << 16):
        time.sleep(0.7)


for number in range(2):
    slow = socket.create_connection(("127.0.0.1", cluster.port))
    slow.sendall(f"GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
    scene(slow.recv(12).endswith(b"200") or number, "no proof")
    threading.Thread(target=drip, args=[slow], daemon=True).start()
check(wait(lambda: cluster.call("GET", path)[0] == 200, 20), "for 20 s, two slow readers kept another from a large proof")
