#!/usr/bin/env python3
"""`tessera.reason` in Python refuses a file with relative IRIs that `tessera reason` reads.

Promised: the package gives the same closures as the commands, and "for `reason` ... the base is otherwise the file's own address" (formats.md).
Happens: `<#me> a <#Person> .` is an InputError, "No scheme found in an absolute IRI".
Cause: python/src/lib.rs:extended does not call Source::at_own_addresses.
"""

import os
import subprocess
import sys

from connectors_rig import CONTROL
from rig import check, file, scene, tessera

data = file("card.ttl", "@base <http://example.org/card> .\n" * CONTROL + "<#me> a <#Person> .\n")
scene(
    tessera("reason", data, "--rules", "none", "--count").stdout.strip() == "1", "the command does not read it either"
)
program = "import sys, tessera; print(len(tessera.reason(sys.argv[1], 'none')))"
done = subprocess.run(
    [os.environ.get("TESSERA_PYTHON", sys.executable), "-c", program, data], capture_output=True, text=True
)
scene("ModuleNotFoundError" not in done.stderr, "the package is not installed")
check(done.stdout.strip() == "1", f"the command gives 1 triple, and Python says ...{done.stderr.strip()[-100:]}")
