#!/usr/bin/env python3
"""To withdraw an earlier deletion between `erase --no-purge` and its purge brings the person's triple back, and the purge keeps it.

Expected (P99): the withdrawal, which is what the console's Undo sends, is refused.
Cause: an erasure deletes only what is asserted, and without --block nothing guards that withdrawal. CONTROL=1 leaves it out.
"""

from known_rig import CONTROL, ok
from rig import Cluster, check

cluster = Cluster(1, rules=["rdfs"], workers=1)
ok(cluster, "update", "INSERT DATA { <x:ada> <x:diagnosis> 'C50' ; a <x:Donor> }")
ok(cluster, "update", "--id", "edit", "DELETE DATA { <x:ada> <x:diagnosis> 'C50' }")
ok(cluster, "erase", "<x:ada>", "--yes", "--no-purge")
if not CONTROL:
    cluster.call("DELETE", "/batches/edit")
ok(cluster, "admin", "purge")
check(
    not cluster.select("SELECT ?it { <x:ada> <x:diagnosis> ?it }"), "the erased person has a diagnosis after the purge"
)
