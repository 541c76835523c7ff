#!/usr/bin/env python3
"""After lost history, the last chunk of an acknowledged batch is deleted if the only member with its record is removed before it returns.

Promised (README, promise 2): an acknowledged batch is never lost. The restore of other lost batches closes the jobs of the lost history. A node that has
a chunk of one, but not its record, keeps it only until every member is up or removed. When the removed one returns, the alarm names a batch that no disk has.
Meanwhile: after a loss of history, salvage from a member's disk before you remove it, or first copy the chunks that the nodes' logs say they are keeping.
"""
from lost import *

c, chunk = chunk_without_its_record()
done(c, "admin", "remove", c.address(3))
wait(lambda: not chunk.exists(), 15)
check(chunk.exists(), "the last chunk of an acknowledged batch was deleted, though a removed member's disk has its record")
