#!/usr/bin/env python3
"""Behind nginx, `admin grant /study --remove` exits with 0 and leaves the grant, and `admin grant /lab` gives its rights to another group.

Promised (P143, operating/access.md): a user may do just what the grants of their groups allow, and a change of a grant applies at once. clients.md says
to put nginx before the nodes, and asks only for `proxy_http_version 1.1`.
What happens: Keycloak names groups by their paths, as in `/study`. With a `proxy_pass` that has a path, if only `/`, nginx decodes `%2F` and merges slashes.
So the node is asked about the group `study`. It answers 200, the command exits with 0, and the members of `/study` go on reading.
A name with a slash inside, such as `/lab/a` or the user `oidc:https://idp/u`, gets a bare 404 and cannot be granted or revoked at all.
Cause: the name travels as a segment of the path (cli/src/commands/access.rs). `take_away` (http/src/access/routes.rs) succeeds for a group without a grant,
and the command does not look for its change in the list that it gets back. A correct command does what it was asked, or fails.
CONTROL=1 has a `proxy_pass` without a path.
"""

import atexit
import subprocess

from outside_rig import CONTROL, Provider, bearer
from rig import TMP, Cluster, check, file, scene

provider = Provider()
cluster = Cluster(1, flags=provider.flags, token=provider.admin, workers=1)
settings = file(
    "nginx.conf",
    f"""daemon off; master_process off; pid {TMP}/nginx.pid; error_log {TMP}/nginx.log; events {{}}
  http {{ access_log off; {" ".join(f"{it}_temp_path {TMP};" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))}
    server {{ listen 127.0.0.1:8001; location / {{ proxy_pass http://127.0.0.1:7400{"" if CONTROL else "/"}; proxy_http_version 1.1; }} }} }}""",
)
server = subprocess.Popen(["nginx", "-c", settings, "-e", TMP / "nginx.log"])
atexit.register(lambda: (server.kill(), server.wait()))


def proxied(*words):
    return cluster.command(*words, "--url", "http://127.0.0.1:8001").returncode


def reads(group):
    return cluster.call("GET", "/versions/latest/triples", headers=bearer(provider.token("user", [group])))[0] == 200


scene(
    proxied("status") == 0
    and cluster.command("admin", "grant", "/study", "--role", "read").returncode == 0
    and reads("/study"),
    "no grant",
)

wrong = []
if proxied("admin", "grant", "/study", "--remove") == 0 and reads("/study"):
    wrong.append("`grant /study --remove` exited with 0, and /study still reads")
if proxied("admin", "grant", "/lab", "--role", "read") == 0 and reads("lab"):
    wrong.append("`grant /lab` exited with 0, and has let in the group lab")
check(not wrong, "; ".join(wrong))
