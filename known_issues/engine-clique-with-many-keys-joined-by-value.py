#!/usr/bin/env python3
"""A clique costs its square if each member also has a key of its own, and the rule joins its keys by math:equalTo.

Promised: a clique costs its members.
Instead: the merged term has all those keys, and the rule meets that term again for each of them. The closure is right.
Cause: only keys that are joined as terms are dropped when nobody shares them. crates/engine/tests/compared_cliques.rs lists the like cases.
With CONTROL=1 the members have only the shared key.
"""

import json

from known_rig import CONTROL
from rig import TMP, check, file, scene, tessera

PREFIXES = "@prefix : <x:> . @prefix math: <http://www.w3.org/2000/10/swap/math#> .\n"
RULE = """{ ?x :id ?k ; :from ?a . ?y :id ?l ; :from ?c .
    ?k math:equalTo ?l . ?a math:lessThan ?c } => { ?x = ?y } ."""


def work(size: int) -> int:
    records = "".join(f":r{n} :id 'K', 'K{'' if CONTROL else n}' ; :from {n} .\n" for n in range(size))
    data, rules, report = file("in.ttl", PREFIXES + records), file("own.n3", PREFIXES + RULE), TMP / "report.json"
    options = ["--canonical", "--count", "--workers", 1, "--report", report]
    done = tessera("reason", data, "--rules", "equality", "--rules", rules, *options)
    scene(done.returncode == 0, done.stderr[-300:])
    return int(json.loads(report.read_text())["load"][0]["work"][0])


few, many = work(200), work(720)
check(many < 8 * few, f"200 members took {few:,} units of work, and 720 took {many:,}")
