#!/usr/bin/env python3
"""`erase --unclear erase` says "erased" and leaves a visit's result, if the source has dropped the link one night before.

Promised (guides/erasing.md): it "also follows the links of the versions that are still kept"; whatever links to the person and has further
triples is unclear (reference/erasure.md). "Erasing before a release equals erasing after it" (issue 85).
What happens: no path of `admin owns` leads to visits. The ward drops Ben and the link from his visit, and the laboratory still has its result.
The kept version shows the link. `erase` neither lists nor takes the result, and its purge destroys the last link.
Cause: cli/commands/erase_places.rs `ask` forces `Unclear::Keep` in a kept version, so its unclear nodes are never carried to today's places.
CONTROL=1: Ben is erased before that night.
"""

from erasure_rig import CONTROL, asserted, erase, having, release
from rig import Cluster, check, scene

cluster = Cluster(1, ["rdfs"], workers=1)
rest = ':ann :name "Ann" . :cem :name "Cem" . :v2 :patient :ann . '
release(cluster, "lab", ':v1 :result "HIV positive" . :v2 :result "Fine" .')
release(cluster, "ward", rest + ':ben :name "Ben" . :v1 :patient :ben .')
if not CONTROL:
    release(cluster, "ward", rest)
done = erase(cluster, "ben", "--unclear", "erase")
scene(done.returncode == 0, done.stderr)
left = having(asserted(cluster), "HIV")
check(not left, f"erase exited with 0, and has left {left}")
print("ok")
