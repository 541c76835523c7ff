#!/usr/bin/env python3
"""A clique costs its square if its links are asserted in both directions, by a transitive property that is not closed as an equivalence.

A user sees a run that fills memory or disk, though its closure is small. If it ends, the closure is right. It takes a property such as
skos:exactMatch that is a subproperty of owl:sameAs and transitive, links to and from one term, and either
1. no statement that the property is symmetric, or
2. so many transitive properties (over 16,384) or, for the memory, symmetric ones, that their table is lost.
Meanwhile: for 1, add `skos:exactMatch a owl:SymmetricProperty`. For both, leave out `skos:exactMatch a owl:TransitiveProperty`, which
owl:sameAs makes needless, or assert the links in one direction.

Promised (semantics.md): "A clique of 50,000 costs 50,000 stored entries, not 2.5 billion".
Cause: only equivalences are postponed (`Worker::close_equivalences` in engine/worker/steps.rs). Any other transitive rule is joined in the
same round that derives the owl:sameAs triples, so before the members are merged. 0.2 does the same.
"""
from rig import *

MEMBERS = 1000
PREFIXES = "@prefix : <urn:x:> . @prefix owl: <http://www.w3.org/2002/07/owl#> . @prefix rdfs: <http://www.w3.org/2000/01/rdf-schema#> .\n"
LINKS = ":match a owl:TransitiveProperty ; rdfs:subPropertyOf owl:sameAs .\n"
LINKS += "".join(f":t{i} :match :t0 . :t0 :match :t{i} .\n" for i in range(1, MEMBERS))
SYMMETRIC = ":match a owl:SymmetricProperty .\n"


def stored(more):
    """How many triples a run stores on its way."""
    report = TMP / "report.json"
    done = tessera("reason", file("graph.ttl", PREFIXES + LINKS + more), "--canonical", "--count", "--workers", 2, "--report", report)
    scene(done.returncode == 0, done.stderr[-300:])
    return sum(it["new"] for it in json.loads(report.read_text())["rounds"])


scene(stored(SYMMETRIC) < 100 * MEMBERS, "the control, an equivalence with its tables, is quadratic too")
others = "".join(f":p{i} a owl:TransitiveProperty .\n" for i in range(17_000))
counts = {"not symmetric": stored(""), "table lost": stored(SYMMETRIC + others)}
check(max(counts.values()) < 100 * MEMBERS, f"a clique of {MEMBERS} took these numbers of stored triples: {counts}")
print("ok")
