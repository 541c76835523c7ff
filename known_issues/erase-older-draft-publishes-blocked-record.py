#!/usr/bin/env python3
"""A draft is published with the values of a record that a release has blocked since.

The laboratory's draft has a test's result, and waits for review. The ward's live release books that test on erased Ben, so it is blocked.
Promised: "an older draft that would bring a blocked triple back gets 409" (reference/erasure.md); new records stay out of other writes (P289); one function judges publications too.
What happens: `draft publish` exits with 0, and the result is live, while the same row as an edit gets 400.
Cause: a publication checks a draft again only if the operators' lists have changed (`Filter::short_digest`), which leaves out the lists of releases.
A withdrawal that brings back an earlier release with such a record passes too.
CONTROL=1: the draft is filled after the ward's release.
"""

from erasure_rig import CONTROL, asserted, erase, having, iri, ok, owns, release
from rig import Cluster, check, scene

cluster = Cluster(1, ["rdfs"], workers=1)
owns(cluster, "^:patient")
release(cluster, "ward", ':ben :name "Ben" . :ann :name "Ann" .')
scene(erase(cluster, "ben").returncode == 0, "erase failed")
steps = [
    ("lab", ':test :finding "HIV" . :other :finding "none" .', "--draft", "lab"),
    ("ward", ':ann :name "Ann" . :test :patient :ben .'),
]
for step in reversed(steps) if CONTROL else steps:
    release(cluster, *step)
scene(
    cluster.command("update", f'INSERT DATA {{ {iri("test")} {iri("finding")} "HIV" }}').returncode != 0,
    "the test is not blocked",
)
cluster.command("draft", "publish", "lab")
ok(cluster, "run")
check(
    not having(asserted(cluster), "HIV"),
    f"the blocked record's result has been published: {having(asserted(cluster), 'HIV')}",
)
