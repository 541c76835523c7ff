#!/usr/bin/env python3
"""Under `owl-el`, a class that an OBO file mentions only through a relation without a stanza lacks what holds for all classes, and nothing is listed as ignored.

Promised (docs/reference/formats.md; docs/reference/owl-el.md): "OBO becomes OWL as in the OWL API", where the target of a `relationship` is a class.
`owl-el` adds all subclass pairs and edges between named classes, and lists an undeclared class as ignored.
Instead: with a reflexive relation that has a domain, every class gets an edge and a superclass, but M:1 gets neither.
Cause: crates/rdf/src/document/owl/obo/stanza.rs declares only what has a stanza, so `el-class` in crates/rules/sets/owl-el.n3 cannot tell M:1
from a datatype. And "an undeclared class" is listed only for the subject of an `owl:equivalentClass`.
Mend: declare the relations and classes that a stanza mentions. CONTROL=1 gives M:1 an empty stanza.
"""

from known_rig import CONTROL
from rig import check, file, scene, tessera

OBO = "http://purl.obolibrary.org/obo/"
text = (
    """format-version: 1.4
ontology: t

[Term]
id: T:1
relationship: R:1 M:1

[Term]
id: T:2

[Typedef]
id: R:2
is_reflexive: true
domain: T:2
"""
    + "\n[Term]\nid: M:1\n" * CONTROL
)
done = tessera("reason", file("terms.obo", text), "--rules", "owl-el")


def facts(name):
    return [
        f"<{OBO}{name}> <http://www.w3.org/2000/01/rdf-schema#subClassOf> <{OBO}T_2> .",
        f"<{OBO}{name}> <{OBO}R_2> <{OBO}{name}> .",
    ]


scene(all(fact in done.stdout for fact in facts("T_1")), f"a declared class lacks them too: {done.stderr[-300:]}")
missing = [fact for fact in facts("M_1") if fact not in done.stdout]
check(not missing or "undeclared" in done.stderr, f"nothing is listed as ignored, and these are missing: {missing}")
