#!/usr/bin/env python3
"""A machine that comes back from a loss of power with its clock at 1970 is refused by its peers, and the whole cluster waits for it.

Promised: a restart costs only time, and the cluster heals without an operator (P55, P60). peer/src/secret.rs says that "a wrong clock
cannot cut a node off".

Instead: in a cluster with a secret, that node finds the others' certificates "not valid yet", and logs that "the nodes' secrets differ".
Every voter is waited for after a stop, so all nodes answer 503 until its clock is set. With the clock at 2000 (CONTROL=1) all is well.

Cause: peer/src/secret.rs, `try_new`, leaves `not_before` at rcgen's default, which is 1975, and rustls checks it against the system's clock.
"""

import os
from pathlib import Path

from rig import Cluster, check, file, scene, tessera, wait

libraries = list(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
scene(libraries, "no faketime")
secret = file("secret", "x" * 40)
c = Cluster(
    3,
    workers=1,
    flags=["--secret-file", secret],
    token=tessera("token", "--secret-file", secret, "--role", "admin", "--name", "a").stdout.strip(),
)
c.put("genes", "<x:a> <x:p> <x:b> .\n")
c.run()
c.stop()

year = 2000 if os.environ.get("CONTROL") else 1970
c.start(0)
c.start(1)
c.start(
    2, env={"LD_PRELOAD": str(libraries[0]), "FAKETIME": f"@{year}-01-01 12:00:00", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
)
answers = wait(lambda: c.query("ASK { <x:a> <x:p> <x:b> }")[0] == 200, 25)
check(
    answers, f"the cluster says {c.call('GET', '/readyz')[2][-110:]}, and that node {c.log(2).splitlines()[-1][-230:]}"
)
print("the cluster answers")
