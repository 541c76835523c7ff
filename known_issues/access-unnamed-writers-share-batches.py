#!/usr/bin/env python3
"""Of two writers with the same rights and no --name, each can withdraw the other's batches.

Expected: a token that is confined to a dataset sees and withdraws only its own batches.
Cause: nothing tells a second person's token from a renewed one. See journal/limits-of-erasing-and-confinement.md.
With CONTROL=1 they have names.
"""

from known_rig import CONTROL, bearer, ok, secured
from rig import TMP, check, tessera


def token(name: str) -> str:
    options = ["--role", "write", "--dataset", "study", *(["--name", name] if CONTROL else [])]
    return str(tessera("token", "--secret-file", TMP / "secret", *options).stdout.strip())


c, _ = secured(workers=1)
ok(c, "dataset", "create", "study", "--graphs", "x:study")
c.put("hers?graph=x:study", "<x:s> <x:p> <x:o> .\n", headers=bearer(token("ann")))
status = c.call("DELETE", "/batches/hers", headers=bearer(token("bob")))[0]
check(status == 404, f"withdrawing the batch of another token gets {status}")
