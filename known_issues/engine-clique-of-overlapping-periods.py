#!/usr/bin/env python3
"""A clique of up to some hundreds costs its square or more if its rule asks for periods that overlap.

Promised: a clique costs its members.
Instead: the rule equates each record with each that it overlaps. The closure is right, and 1,000 records take hardly more than 100.
Cause: a rule waits for merges only once it has cost 128,000 units of work. See journal/bugs/clique-compares-all-its-values.md.
"""

import json

from rig import TMP, check, file, scene, tessera

MEMBERS, PREFIXES = 100, "@prefix : <x:> . @prefix math: <http://www.w3.org/2000/10/swap/math#> .\n"
RULE = """{ ?x :id ?k ; :from ?a ; :to ?b . ?y :id ?k ; :from ?c ; :to ?d .
    ?a math:lessThan ?d . ?c math:lessThan ?b } => { ?x = ?y } ."""
records = "".join(f":r{n} :id :k ; :from {n} ; :to {n + 50} .\n" for n in range(MEMBERS))
data, rules, report = file("records.ttl", PREFIXES + records), file("own.n3", PREFIXES + RULE), TMP / "report.json"
options = ["--canonical", "--count", "--workers", 1, "--report", report]
done = tessera("reason", data, "--rules", "equality", "--rules", rules, *options)
scene(done.returncode == 0, done.stderr[-300:])
derived = sum(it["derived"] for it in json.loads(report.read_text())["rounds"])
check(derived < 100 * MEMBERS, f"a clique of {MEMBERS} took {derived} derivations")
