#!/usr/bin/env python3
"""A backup is paused or cut off. Another backup from the same node then waits, without a word, for up to a quarter of an hour (at 1 GiB).

Meanwhile: end the first backup, or give the second the URL of another node. Nothing is lost.
Cause: http/src/unread.rs, `ChunkRoom`: a transfer that is not read keeps its turn until its connection times out, after two minutes, and a backup has eight.
"""
from rig import *
import socket

c = Cluster(1, env={"TESSERA_MEMORY": "1GiB"})
c.put("noise", "".join(f'<x:s> <x:p> "{os.urandom(8192).hex()}" .\n' for _ in range(4000)))
scene(c.command("backup", TMP / "alone").returncode == 0, "a backup failed by itself")
paused = [socket.socket() for _ in range(8)]
for transfer in paused:
    transfer.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    transfer.connect(("127.0.0.1", c.port))
    transfer.sendall(b"GET /admin/backup/batches/noise/0 HTTP/1.1\r\nhost: localhost\r\n\r\n")
paused[0].recv(1, socket.MSG_PEEK)
time.sleep(2)
try:
    done = c.command("backup", TMP / "second", timeout=45).returncode == 0
except subprocess.TimeoutExpired:
    done = False
check(done, "beside a paused backup, one of 32 MiB was not done after 45 s")
