#!/usr/bin/env python3
"""A node is up with erased terms in a damaged file that was put back after the purge, while it ran or with no good copy at hand.

Promised (README, promise 6): once a purge is done, what it erased is in no file of a node that is up. It takes a disk that has written sectors
of an erased chunk into another file, and someone who puts back a copy of that file from before the purge.
Meanwhile: stop a node before you put files back, and see that its `damaged/` is empty afterwards.
Cause: a running node looks for changed files only every 10 seconds, and a damaged last copy is kept. See journal/bugs/purge-missed-stray-sectors.md.
"""
from rig import *

c = Cluster(1, env={"TESSERA_SCRUB_EVERY": "1h"}, workers=1)
c.put("goes", '<x:a> <x:p> "Lovelace" .\n')
c.put("stays", "".join(f'<x:s> <x:p> "{os.urandom(16).hex()}" .\n' for _ in range(500)))
old, staying = sorted((c.disk(0) / "files").iterdir(), key=lambda it: it.stat().st_size)
erased, damaged = old.read_bytes(), bytearray(staying.read_bytes())
scene(b"Lovelace" in erased, "the chunk does not spell out the term")
damaged[4096 : 4096 + len(erased)] = erased
for command in [("withdraw", "goes"), ("admin", "purge")]:
    done = c.command(*command)
    scene(done.returncode == 0, done.stderr[-300:])


def is_up_with_term():
    if not wait(lambda: c.call("GET", "/readyz")[0] == 200, 20):
        return False
    # In this order, since it may be set aside meanwhile.
    for folder in "files", "damaged":
        try:
            if b"Lovelace" in (c.disk(0) / folder / staying.name).read_bytes():
                return True
        except FileNotFoundError:
            pass
    return False


staying.write_bytes(damaged)
while_running = is_up_with_term()
c.kill(0)
c.start(0)
as_last_copy = is_up_with_term()
check(not (while_running or as_last_copy), f"the node is up with an erased term: {while_running=}, {as_last_copy=}")
