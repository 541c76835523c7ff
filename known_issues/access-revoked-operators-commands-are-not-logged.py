#!/usr/bin/env python3
"""The commands that somebody tries with a revoked operator's token leave no line in the audit log.

Promised (P106, operating/access.md): each request whose token is revoked is logged with its sender.
What happens: with a revoked token, `tessera admin copies` and `admin rules` get 401, and no node logs anything. So the
operator who has revoked a leaked token cannot see that it is still being tried, nor for what.
Cause: an operator's command first asks `GET /admin/turn`. `AuditEntry::log` (http/src/access/audit.rs) never logs that, since "the request that the turn
is for follows". But `take_turn` (client/src/calls.rs) lets it follow only after a 403, and a revoked token gets 401.
CONTROL=1 uses a writer's token that is not revoked, whose 403 is logged.
"""

from known_rig import CONTROL, ok, secured
from rig import check, scene, wait

cluster, token = secured(workers=1)
leaked = token("mallory", "write" if CONTROL else "admin")
if not CONTROL:
    ok(cluster, "admin", "revoke", "mallory")
lines, unlogged = lambda: cluster.log(0).count('who="mallory"'), []
for command in (["admin", "copies", "--batch", "1"], ["admin", "rules", "rdfs"]):
    before, done = lines(), cluster.command(*command, "--token", leaked)
    scene(done.returncode != 0 and ("revoked" in done.stderr or "role" in done.stderr), f"{command}: {done.stderr}")
    if not wait(lambda: lines() > before, 1):  # noqa: B023
        unlogged.append(" ".join(command[:2]))
check(not unlogged, f"a revoked token has tried {unlogged}, and the audit log has no line of that")
