#!/usr/bin/env python3
"""The scrub reads chunks and segments through the page cache, so it misses decay on the disk for as long as a file is cached."""
from rig import *

cluster = Cluster(1, env={"TESSERA_SCRUB_EVERY": "500ms"})
cluster.put("genes", "<x:a> <x:p> <x:b> .\n")
(chunk,) = (cluster.disk(0) / "files").iterdir()
trace = subprocess.Popen(["strace", "-f", "-o", TMP / "trace", "-p", str(cluster.processes[0].pid), "-P", chunk], stderr=subprocess.DEVNULL)
atexit.register(trace.kill)
calls = lambda: (TMP / "trace").read_text() if (TMP / "trace").exists() else ""
scene(wait(lambda: calls().count("close(") >= 3, 30), "the scrub has not read the chunk")
check("POSIX_FADV_DONTNEED" in calls() or "O_DIRECT" in calls(), "the scrub neither drops nor passes by the cache")
