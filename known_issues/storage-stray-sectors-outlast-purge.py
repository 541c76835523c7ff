#!/usr/bin/env python3
"""A purge is done although a node that is up has erased terms in sectors that its disk has written into the wrong file.

Promised (README, promise 6): once a purge is done, what it erased is in no file of a node that is up. A node erases old files, even under a wrong name, but
does not read through those that stay. The sectors go only when the scrub or a reader has found the damage, and a good copy has replaced the file.
Meanwhile: after a purge that matters, wait until `tessera_scrubbed_bytes_total` of each node has grown by twice its `files/`, and its `damaged/` is empty.
"""
from rig import *

c = Cluster(3, env={"TESSERA_SCRUB_EVERY": "1h"}, workers=1)
STAYING = 10
c.put("goes", '<x:a> <x:p> "Lovelace" .\n')
for n in range(STAYING):
    c.put(f"stays-{n}", "".join(f'<x:s> <x:p> "{os.urandom(16).hex()}" .\n' for _ in range(500)))
names = lambda node: set(os.listdir(c.disk(node) / "files"))
scene(wait(lambda: len(names(0) & names(1) & names(2)) == STAYING + 1, 60), "a node lacks a chunk")
old, *staying = sorted((c.disk(0) / "files").iterdir(), key=lambda it: it.stat().st_size)
scene(b"Lovelace" in old.read_bytes(), "the chunk does not spell out the term")
# A purge reads only one good copy of each chunk, so it misses most of these.
for n, chunk in enumerate(staying):
    with open(c.disk(n % 3) / "files" / chunk.name, "r+b") as live:
        live.seek(4096)
        live.write(old.read_bytes())
for command in [("withdraw", "goes"), ("admin", "purge")]:
    done = c.command(*command)
    scene(done.returncode == 0, done.stderr[-300:])


def has_term(path):
    try:
        return b"Lovelace" in path.read_bytes()
    except OSError:
        return False


left = [str(path.relative_to(c.folder)) for path in c.folder.glob("node-*/*/*") if has_term(path)]
check(not left, f"the purge is done, but {len(left)} files still have an erased term, such as {left[:1]}")
