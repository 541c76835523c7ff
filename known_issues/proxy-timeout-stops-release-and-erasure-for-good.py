#!/usr/bin/env python3
"""Behind nginx, a release whose comparison outlasts the proxy's timeout is never saved, and a person whose search does is never erased. No node fails.

Promised: deploy.md lets clients "reach the nodes only through a proxy", and asks of it only HTTP/1.1 and that it closes its connections. A command retries while
the cluster is busy, and a fault may cost time only (P55). `ingest --replace` makes its files the head (P194), and `erase` erases (promise 6).
What happens: nginx answers 504 when a request has been silent for 60 s (here for a third of the time that the work needs, about 1 s for 1.6 million rows on one
worker). The node then drops the work, the command asks again, and the work begins anew. After --patience it exits with 1 and "trying again is safe", every night.
Cause: the comparison of staged files runs inside the last `PUT /batches/ID` (http/src/save.rs, `save_staged`), and the search inside `POST /admin/mentions`
(http/src/versions.rs). Neither sends a byte before its end, and both end with their connection. Only a draft's publication outlasts its request (publishers.rs).
`verify` likewise gives up after 10 tries if one of its steps is silent for that long.
The erasure sometimes gets through here, since its search is so short; the release never has.
CONTROL=1 keeps the proxy, with a timeout of 60 s.
"""

import atexit
import subprocess

from known_rig import CONTROL, ok
from rig import TMP, Cluster, check, file, scene

cluster = Cluster(1, workers=1, rules=["none"])


def release(night):
    def rows(part):
        return "".join(f'<x:s{part}-{row}> <x:p> "{row}-{night * (row % 2)}" .\n' for row in range(80_000))

    return ["ingest", "--replace", "--graph", "x:g", *(file(f"{part}.nt", rows(part)) for part in range(20))]


def nginx(port, timeout_ms):
    settings = file(
        f"{port}.conf",
        f"""daemon off; master_process off; pid {TMP}/{port}.pid; error_log {TMP}/nginx.log; events {{}}
      http {{ log_format timed '$request_time'; access_log {TMP}/{port}.log timed; client_max_body_size 0;
        {" ".join(f"{it}_temp_path {TMP};" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))}
        server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass {cluster.url()}; proxy_http_version 1.1; proxy_read_timeout {timeout_ms}ms; }} }} }}""",
    )
    server = subprocess.Popen(["nginx", "-c", settings, "-e", TMP / "nginx.log"])
    atexit.register(lambda: (server.kill(), server.wait()))
    return ["--url", f"http://127.0.0.1:{port}"]


def judge(what, first, second, port):
    """`first` only measures the longest request of such a command."""
    ok(cluster, *first(), *nginx(port, 60_000))
    needed = max(map(float, (TMP / f"{port}.log").read_text().split()))
    patience = int(5 * needed) + 1
    done = cluster.command(
        *second(), *nginx(port + 1, 60_000 if CONTROL else int(1000 * needed / 3)), "--patience", patience
    )
    scene(done.returncode == 0 or "504" in done.stderr, done.stderr[-300:])
    return [f"{what} needs {needed:.1f} s, and was given up after {patience} s"] * (done.returncode != 0)


ok(cluster, *release(1))
wrong = judge("a release", lambda: release(2), lambda: release(3), 8001)
cluster.run()


def erase(who):
    return ["erase", who, "--yes", "--no-purge"]


wrong += judge("an erasure's search", lambda: erase("<x:s1-2>"), lambda: erase("<x:s1-4>"), 8003)
check(not wrong, "; ".join(wrong))
