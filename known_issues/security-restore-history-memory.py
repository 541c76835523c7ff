#!/usr/bin/env python3
"""The history that begins a restore can take a node past --memory. It needs an administrator's token.

Promised (docs/operations.md, "Memory"): no request takes a node past --memory.
Instead: `PUT /admin/restore` takes a body of half of --memory, and parses all of it before it leaves out what no batch may have.
Cause: `read_restore` in crates/http/src/backup.rs. A short string takes ten times as much memory as its text.
"""
import threading
from rig import *

MEMORY_MIB = 512
old, cluster = Cluster(1, port=7500), Cluster(1, flags=["--memory", f"{MEMORY_MIB}MiB"])
old.put("empty", "")
history = old.json("GET", "/admin/backup")
history["batches"][0]["source"] = {"imports": "IMPORTS"}
body = json.dumps({"backup": "b", "last_seen": 0, "history": history}).replace('"IMPORTS"', "[" + '"a",' * 25_000_000 + '"a"]')
request = threading.Thread(target=cluster.call, args=["PUT", "/admin/restore", body], kwargs={"headers": {"Content-Type": "application/json"}}, daemon=True)
request.start()
peak = 0
while request.is_alive():
    peak = max(peak, cluster.resident_mib())
    check(peak <= MEMORY_MIB, f"a history of {len(body) >> 20} MiB took a node with --memory {MEMORY_MIB}MiB to {peak} MiB")
    time.sleep(0.02)
print(f"ok: at most {peak} MiB")
