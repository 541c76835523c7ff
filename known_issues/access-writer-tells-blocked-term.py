#!/usr/bin/env python3
"""A token that may write can test a guess at who was erased with --block.

Expected: no answer tells who has been erased.
Cause: the write is either refused, or brings the person back. See journal/bugs/access-confined-writer-finds-hidden-alias.md.
With CONTROL=1 nothing is blocked.
"""

from known_rig import CONTROL, bearer, ok, secured
from rig import check

c, token = secured(workers=1)
c.put("donors", "<x:ada> <x:p> <x:o> .\n")
ok(c, "erase", "<x:ada>", "--yes", "--grace", "0s", *([] if CONTROL else ["--block"]))
hers = bearer(token("ann", "write"))
erased, other = (c.call("PUT", f"/batches/{it}", f"<x:{it}> <x:p> <x:o> .\n", headers=hers)[0] for it in ("ada", "bob"))
check(erased == other, f"a write about the erased person gets {erased}, and one about a stranger {other}")
