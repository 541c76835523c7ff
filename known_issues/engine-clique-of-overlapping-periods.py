#!/usr/bin/env python3
"""A clique costs its square or more if its rule makes two comparisons such as `<` between the records.

Promised: a clique costs its members.
Instead: the merged term has the values of all its members, and the rule tries their combinations. If the run ends, its closure is right.
Cause: `Template::skipping_known_pairs` (crates/engine/src/plan/template/star.rs) serves only rules with one such comparison.
"""

import json

from rig import TMP, check, file, scene, tessera

MEMBERS, PREFIXES = 100, "@prefix : <x:> . @prefix math: <http://www.w3.org/2000/10/swap/math#> .\n"
RULE = """{ ?x :id ?k ; :from ?a ; :to ?b . ?y :id ?k ; :from ?c ; :to ?d .
    ?a math:lessThan ?d . ?c math:lessThan ?b } => { ?x = ?y } ."""
records = "".join(f":r{n} :id :k ; :from {n} ; :to {n + 50} .\n" for n in range(MEMBERS))
data, rules, report = file("records.ttl", PREFIXES + records), file("own.n3", PREFIXES + RULE), TMP / "report.json"
done = tessera("reason", data, "--rules", "equality", "--rules", rules, "--canonical", "--count", "--report", report)
scene(done.returncode == 0, done.stderr[-300:])
derived = sum(it["derived"] for it in json.loads(report.read_text())["rounds"])
check(derived < 100 * MEMBERS, f"a clique of {MEMBERS} took {derived} derivations")
