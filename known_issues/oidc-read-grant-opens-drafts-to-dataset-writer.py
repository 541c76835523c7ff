#!/usr/bin/env python3
"""A grant that only reads lets a dataset's writer change protected graphs, and read everybody's drafts. Neither grant allows that.

Promised (P143): a user may do just what the grants of their groups allow together. access.md: drafts need the role write, and are closed to a writer
that is confined to datasets, which "so cannot change a protected graph".
What happens: `staff` may read, and `study` may write to one dataset. Members of either get 403 at every draft. A member of both reads the night's
unpublished rows of other graphs, and changes the study's protected graph by a draft of their own.
Cause: `Identity::reach` (http/src/access/rights.rs) takes the highest role of any grant, and drops `datasets` if any grant has none, even one that only reads.
`InDraft::set` and `Door::admit` then test role and datasets apart.
CONTROL=1 has a member of `study` alone.
"""

from known_rig import ok
from outside_rig import CONTROL, Provider, bearer
from rig import Cluster, check, scene

provider = Provider()
cluster = Cluster(1, flags=provider.flags, token=provider.admin, workers=1)
ok(cluster, "dataset", "create", "study", "--graphs", "x:study/*")
ok(cluster, "admin", "protect", "x:study/consents")
ok(cluster, "admin", "grant", "staff", "--role", "read")
ok(cluster, "admin", "grant", "study", "--role", "write", "--dataset", "study")
cluster.run()
cluster.put("tonight?graph=x:registry&draft=night", '<x:ann> <x:diagnosis> "unpublished" .\n')


def can(*groups):
    def call(*request):
        return cluster.call(*request, headers=bearer(provider.token("user", list(groups))))

    done = (
        ["read the night's draft"] if b"unpublished" in call("GET", "/versions/latest/triples?draft=night")[2] else []
    )
    call("PUT", "/batches/own?graph=x:study/consents&draft=own", '<x:ann> <x:consent> "yes" .\n')
    call("POST", "/drafts/own/publish")
    return done + ["change a protected graph"] * cluster.select("ASK { GRAPH <x:study/consents> { ?s ?p ?o } }")


scene(not can("staff") and not can("study"), "one grant alone allows it")
both = can("study") if CONTROL else can("staff", "study")
check(not both, f"with both grants a user can {' and '.join(both)}, which neither allows")
