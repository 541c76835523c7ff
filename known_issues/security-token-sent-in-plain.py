#!/usr/bin/env python3
"""With --ca-file and an address that names no scheme, a command sends its token over plain HTTP."""
import socket
from rig import *

made = subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=x", "-keyout", TMP / "key", "-out", TMP / "ca"], capture_output=True)
scene(made.returncode == 0, "no certificate")
server = socket.create_server(("127.0.0.1", 7400))
server.settimeout(20)
command = subprocess.Popen([TESSERA, "status", "--url", "127.0.0.1:7400", "--ca-file", TMP / "ca", "--token", "confidential"], stderr=subprocess.DEVNULL)
atexit.register(command.kill)
try:
    sent = server.accept()[0].recv(4096)
except TimeoutError:
    sent = b""
check(b"confidential" not in sent, "the token went over the wire in plain text")
