#!/usr/bin/env python3
"""Changes that are a minute old answer 410 after 65 loads of 21,000 triples, with empty disks and the default of seven days.

Promised (docs/guides/following-changes.md): "Changes are kept for seven days". docs/reference/limits.md excepts all but 64 large steps.
Instead: a site that loads hourly keeps under three days, so a follower that was off for a long weekend must export the whole closure again.
Cause: a step of over 20,000 rows is kept only as its two closures, and never written out as a patch (journal/night-reads.md, "What is left").
"""

from known_rig import CONTROL
from rig import Cluster, check, wait

c = Cluster(1)
for step in range(10 if CONTROL else 68):
    c.put(f"hour-{step}", "".join(f"<x:s{step}-{n}> <x:p> <x:o> .\n" for n in range(21_000)))
    c.run()
gone = wait(lambda: c.call("GET", "/versions/2/changes?since=1")[0] == 410, 10, 1)
check(not gone, "the changes from version 1 to 2 are gone within minutes, after 66 later loads")
