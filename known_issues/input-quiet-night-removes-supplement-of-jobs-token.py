#!/usr/bin/env python3
"""A file that somebody adds once, live and with the job's own token, is removed by the next unchanged replacement, with status 0.

Expected: it stays, as it does if another token adds it.
Cause: a job of two steps sends the same requests, and needs its earlier second file to go. See journal/repeating-a-file.md.
With CONTROL=1 a curator's token adds it.
"""

from known_rig import CONTROL, ok, secured
from rig import check, file

cluster, token = secured(workers=1)
job = token("job", "write")
ingest = ["ingest", "--graph", "x:lab"]
release = [*ingest, "--replace", file("one.nt", "<x:ann> <x:gave> <x:sample> .\n"), "--token", job]
ok(cluster, *release)
ok(cluster, "run")
sender = token("curator", "write") if CONTROL else job
ok(cluster, *ingest, file("two.nt", "<x:ann> <x:consent> <x:revoked> .\n"), "--token", sender)
ok(cluster, "run")
ok(cluster, *release)
ok(cluster, "run")
check(cluster.select("ASK { ?s ?p <x:revoked> }"), "the added file is gone")
