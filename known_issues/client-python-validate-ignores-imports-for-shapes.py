#!/usr/bin/env python3
"""Python's `validate(..., imports=FOLDER)` does not apply to the shapes, so shapes that import from a shared folder cannot be used.

Promised: P182, the package gives the same reports as the commands; python.md, "`imports=FOLDER` also allows them from that folder".
Happens: `tessera validate --imports-from shared` gives the report. `tessera.validate(data, shapes, imports="shared")` raises InputError, which advises
--imports-from. `Closure.validate` and `set_shapes` have no such option at all.
Cause: python/tessera/_local.py:validate gives `imports` only to `reason`, and python/src/lib.rs reads shapes with the default options.
"""

import os
import subprocess
import sys

from clients_rig import IMPORTS, TUBE, catalog
from known_rig import CONTROL
from rig import TMP, check, file, scene, tessera

place = "project" if CONTROL else "shared"
catalog({"x:common": f"../{place}/common.ttl"}, "project")
file(
    f"{place}/common.ttl",
    "@prefix sh: <http://www.w3.org/ns/shacl#> . <x:S> sh:targetClass <x:Plasma> ; sh:class <x:Sample> .",
)
shapes, data = file("project/shapes.ttl", f"<x:shapes> {IMPORTS} <x:common> ."), file("data.ttl", TUBE)
done = tessera("validate", data, "--shapes", shapes, "--imports-from", TMP / place)
scene("does not conform" in done.stderr, done.stderr[-300:])
program = "import sys, tessera; print(len(tessera.validate(sys.argv[1], sys.argv[2], imports=sys.argv[3]).results()))"
done = subprocess.run(
    [os.environ.get("TESSERA_PYTHON", sys.executable), "-c", program, data, shapes, TMP / place],
    capture_output=True,
    text=True,
)
check(
    done.stdout.strip() == "1",
    f"the command finds the violation, and Python says: {done.stderr.strip().splitlines()[-1:]}",
)
