#!/usr/bin/env python3
"""A confined writer learns that a hidden graph had linked its donor to a person who was erased with --block.

Promised (docs/promises.md, 7): the token gets the same answers whatever the other graphs hold.
Cause: a block holds for every alias and every writer, or the person could come back. See journal/closing-the-leaks.md.
"""

from confined import AS_GUEST, with_a_study
from rig import check, scene


def status(linked: str, port: int) -> int:
    c = with_a_study(port)
    c.put("registry?graph=x:hidden", f"<x:patient> <http://www.w3.org/2002/07/owl#sameAs> {linked} .\n")
    scene(c.command("erase", "<x:patient>", "--yes", "--block", "--grace", "0s").returncode == 0, "erase failed")
    return int(c.call("PUT", "/batches/guess?graph=x:study", "<x:donor1> <x:p> <x:o> .", headers=AS_GUEST)[0])


one, other = status("<x:donor1>", 7400), status("<x:donor2>", 7500)
check(one == other, f"in two clusters that differ only in a hidden graph, one write gets {one} and {other}")
