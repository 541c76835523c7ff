#!/usr/bin/env python3
"""`tessera erase` of a datatype shows and deletes only some 4 MiB of its literals, purges, and then fails, saying that a batch still has the datatype.

Meanwhile: repeat the command until it succeeds. Each time takes 4 MiB more, at the cost of a purge.
Cause: `LITERALS_BYTES_MAX` in crates/read/src/batches/mentions.rs, which bounds what a node holds of them.
"""
from rig import *

c = Cluster(1)
c.put("samples", "".join(f'<x:s{n}> <x:p> "{n}{"a" * 1000}"^^<x:donor> .\n' for n in range(6000)))
done = tessera("erase", "<x:donor>", "--yes", env={"TESSERA_URL": c.url(), "XDG_STATE_HOME": str(TMP)})
check("too many literals" not in done.stderr, f"{done.stdout.count(chr(10))} of 6000 triples were shown and erased")
assert done.returncode == 0, done.stderr
