#!/usr/bin/env python3
"""A query with deeply nested brackets ends the Python interpreter with a segmentation fault.

Promised (docs/guides/python.md): a query that must be mended raises `tessera.InputError`. The page excepts malicious queries.
Instead: the process dies, with every closure in it. A cluster answers the same query with an error, and other oversized queries do raise InputError.
Cause: the parser recurses without a limit on depth, and relies on a sandbox, which Python lacks (journal/sandboxes.md, "Still open").
"""

import subprocess
import sys

from known_rig import CONTROL
from rig import check, file, scene

depth = 10 if CONTROL else 200_000
program = f"""
import tessera
closure = tessera.reason({str(file("data.nt", "<x:a> <x:p> <x:b> ."))!r})
print("loaded", flush=True)
try:
    closure.query("ASK {{ FILTER(" + "(" * {depth} + "1" + ")" * {depth} + ") }}")
except tessera.Error:
    pass
"""
done = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True, timeout=60)
scene("loaded" in done.stdout, done.stderr[-300:])
check(done.returncode >= 0, f"the interpreter was ended by signal {-done.returncode}")
