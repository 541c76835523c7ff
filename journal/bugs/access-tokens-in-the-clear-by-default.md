# Tokens travelled in the clear by default

**Found by** the review of 0.4. **Shown by** `access-tokens-in-the-clear-by-default`: the first steps of the manual sent an administrator's token over plain
HTTP.

**Cause.** TLS was optional, and nothing mentioned its absence.

**Fix.** Beyond loopback a node with a secret needs TLS, `--behind-tls-proxy` or `--insecure`. The files in `deploy/` follow.

**Test.** `a_node_is_not_opened_to_the_network_by_accident`.

**Cost.** Such a node does not start after the upgrade until it has one of them.
