#!/usr/bin/env python3
"""After lost history, and while a member is away, a purge is done although a node that is up keeps a lost chunk with the erased terms. Only its log says so.

Promised (README, promise 6): what was purged is in no file of a node that is up. The node has no record of the chunk's batch, and the member may have one.
Meanwhile: bring that member back or remove it, after which the chunk goes. Or delete the chunks that the nodes' logs say they are keeping.
"""
from lost import *

c, chunk = chunk_without_its_record()
c.put("again", '<x:a> <x:p> "Lovelace" .\n')
done(c, "erase", '"Lovelace"', "--yes")
wait(lambda: not chunk.exists(), 3)
check(not chunk.exists(), "`tessera erase` succeeded, and a node that is up still has a chunk with the term")
