#!/usr/bin/env python3
"""A clique costs its square in stored entries under four forms of rule.

Promised (docs/reference/rules.md): a clique costs its members, and not their square.
1,500 records share one key. Each form below stores one or two million pairs, where similar ones store about 10,000 triples:
a test on the key, by way of a helper relation; a test between the two records; a property chain of four links and
not two; and a subproperty of owl:sameAs. With CONTROL=1 the nearest linear forms are run.

Cause: crates/engine/src/plan/template/shape.rs. `star_of_helper` gives up on any comparison. In `star_of_equation` a
compared value of the first term becomes part of the key, so the star is the whole join. It also gives up on tuples of lists,
and on a head that only implies owl:sameAs.
"""

import os

from rig import Cluster, check, file

N, KEY = 1500, "?x :id ?k . ?y :id ?k ."
PREFIXES = """@prefix : <x:> . @prefix string: <http://www.w3.org/2000/10/swap/string#> . @prefix math: <http://www.w3.org/2000/10/swap/math#> .
@prefix helper: <urn:tessera:helper:> . @prefix owl: <http://www.w3.org/2002/07/owl#> . @prefix rdfs: <http://www.w3.org/2000/01/rdf-schema#> ."""
HELPER = "{ %s } => { ?x helper:match ?y } . { ?x helper:match ?y } => { ?x = ?y } ."
FORMS = (
    {
        "helper": HELPER % KEY,
        "chain": "owl:sameAs owl:propertyChainAxiom (:of [owl:inverseOf :of]) .",
    }
    if os.environ.get("CONTROL")
    else {
        "helper": HELPER % f"{KEY} ?k string:startsWith 'K'",
        "comparison": f"{{ {KEY} ?x :serial ?a . ?y :serial ?b . ?a math:lessThan ?b }} => {{ ?x = ?y }} .",
        "chain": "owl:sameAs owl:propertyChainAxiom (:sample :of [owl:inverseOf :of] [owl:inverseOf :sample]) .",
        "subproperty": f"{{ {KEY} }} => {{ ?x :match ?y }} . :match rdfs:subPropertyOf owl:sameAs .",
    }
)
stored = {}
for number, (name, rule) in enumerate(FORMS.items()):
    own, axiom = ([], rule) if name == "chain" else ([file("own.n3", PREFIXES + rule)], "")
    cluster = Cluster(1, rules=["owl-rl", *own], port=7400 + 20 * number)
    records = "".join(f':r{n} :id "K1" ; :serial {n} ; :sample :s{n} . :s{n} :of :donor .\n' for n in range(N))
    cluster.put("records", PREFIXES + axiom + records, headers={"Content-Type": "text/turtle"})
    stored[name] = sum(round["new"] for round in cluster.run()["rounds"])
    cluster.stop()
check(max(stored.values()) < 100 * N, f"a clique of {N} took so many stored triples: {stored}")
