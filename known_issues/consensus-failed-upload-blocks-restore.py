#!/usr/bin/env python3
"""A node that knows of lost history has lost one of its two history files. The chunk of an upload that failed then counts as lost history too.

Promised (docs/operations.md, "Lost history"): a node keeps its history file twice, "and either will do".
Instead `restore` is refused for "the upload in the files N-*", although every acknowledged batch was salvaged. The fault scenario `damaged-witness` can meet this.
Cause: consensus/src/history/file.rs, `jobs_if_in_doubt`: nothing says that the remaining file reaches past the end of that upload.
"""
import itertools
from rig import *

triple = lambda name: f"<x:{name}> <x:p> <x:o> .\n"
c = Cluster(3, env={"TESSERA_COLLECT_AFTER": "1h"})
c.put("first", triple("first"))
c.run()
c.signal(0, signal.SIGSTOP)
shutil.copytree(c.disk(0), TMP / "old")
c.signal(0, signal.SIGCONT)
c.healthy()
chunks = lambda: len(os.listdir(c.disk(2) / "files"))
before, upload = chunks(), http.client.HTTPConnection(c.address(2))
upload.putrequest("PUT", "/batches/broken"), upload.putheader("Content-Type", "application/n-triples"), upload.putheader("Content-Length", 1 << 30)
upload.endheaders()
sent = itertools.count()
scene(wait(lambda: upload.send("".join(triple(next(sent)) for _ in range(50_000)).encode()) or chunks() > before, 60), "the upload wrote no chunk")
upload.close()
time.sleep(1)
c.put("lost", triple("lost"))

c.stop()
shutil.rmtree(c.disk(0))
shutil.copytree(TMP / "old", c.disk(0))
c.start(0)
scene(c.command("admin", "recover", "--accept-data-loss", "--patience", 30).returncode == 0, "no recovery")
(c.disk(2) / "history").unlink()
c.start(1), c.start(2)
scene(wait(lambda: c.address(2).encode() in (said := c.call("GET", "/status")[2]) and b"batch lost" in said, 30), "no alarm")
scene(tessera("salvage", c.disk(2), "--partial", "--to", TMP / "lost").returncode == 0, "no salvage")
restore = c.command("restore", TMP / "lost", "--last-seen", 2, "--patience", 30)
check(restore.returncode == 0, f"all that was acknowledged is salvaged, but restore says: {restore.stderr.strip()[-200:]}")
