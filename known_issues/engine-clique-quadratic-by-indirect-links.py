#!/usr/bin/env python3
"""A clique costs its square if a transitive property links it in both directions, and leads to owl:sameAs only indirectly.

A user sees a run that fills memory or disk, though its closure is small. If it ends, the closure is right. It takes a property that is
transitive but not said to be symmetric, links to and from one term, and one of these:
1. that it is a subproperty of owl:sameAs is itself derived in the same run, as from `owl:equivalentProperty owl:sameAs`;
2. a rule of one's own concludes owl:sameAs from it, with a further condition or a further conclusion;
3. there are so many rdfs:subPropertyOf triples (over 16,384) that their table is lost.
Meanwhile: say that the property is an owl:SymmetricProperty. For 1 it is also enough to assert `rdfs:subPropertyOf owl:sameAs`.

Cause: links are merged early only along rules that merely restate a triple, and whose rows are already in their table (`Program::equating`).
Otherwise the transitive rule is joined in the round that derives the owl:sameAs triples, or before it. 0.2 does the same.
"""
from rig import *

MEMBERS = 1000
PREFIXES = "@prefix : <urn:x:> . @prefix owl: <http://www.w3.org/2002/07/owl#> . @prefix rdfs: <http://www.w3.org/2000/01/rdf-schema#> .\n"
LINKS = ":match a owl:TransitiveProperty . :t0 a :Donor .\n"
LINKS += "".join(f":t{i} a :Donor ; :match :t0 . :t0 :match :t{i} .\n" for i in range(1, MEMBERS))


def stored(more, rule):
    """How many triples a run stores on its way."""
    report, rules = TMP / "report.json", ["--rules", "owl-horst", "--rules", file("own.n3", PREFIXES + rule)] if rule else []
    done = tessera("reason", file("graph.ttl", PREFIXES + LINKS + more), *rules, "--canonical", "--count", "--workers", 2, "--report", report)
    scene(done.returncode == 0, done.stderr[-300:])
    return sum(it["new"] for it in json.loads(report.read_text())["rounds"])


others = "".join(f":p{i} rdfs:subPropertyOf :q{i} .\n" for i in range(17_000))
cases = {
    "derived schema": (":match owl:equivalentProperty owl:sameAs .\n", None),
    "condition": ("", "{ ?x :match ?y . ?x a :Donor } => { ?x owl:sameAs ?y } ."),
    "table lost": (":match rdfs:subPropertyOf owl:sameAs .\n" + others, None),
}
for name, (more, rule) in cases.items():
    scene(stored(more + ":match a owl:SymmetricProperty .\n", rule) < 100 * MEMBERS, f"{name}: the symmetric control is quadratic too")
counts = {name: stored(*case) for name, case in cases.items()}
check(max(counts.values()) < 100 * MEMBERS, f"a clique of {MEMBERS} took these numbers of stored triples: {counts}")
print("ok")
