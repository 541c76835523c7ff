#!/usr/bin/env python3
"""A clique costs its square if each member also has a key of its own, and the rule compares one value twice.

Promised: a clique costs its members.
Instead: the merged term has all those keys and values, and the rule tries each key with each value. The closure is right.
Cause: only a value that is compared once can be reduced to its extremes. crates/engine/tests/compared_cliques.rs lists four like cases.
With CONTROL=1 the members have only the shared key.
"""

import json

from known_rig import CONTROL
from rig import TMP, check, file, scene, tessera

PREFIXES = "@prefix : <x:> . @prefix math: <http://www.w3.org/2000/10/swap/math#> .\n"
RULE = """{ ?x :id ?k ; :from ?a . ?y :id ?k ; :from ?c ; :to ?d .
    ?c math:lessThan ?a . ?a math:lessThan ?d } => { ?x = ?y } ."""


def work(size: int) -> int:
    records = "".join(f":r{n} :id :k, :k{'' if CONTROL else n} ; :from {n} ; :to {n + size} .\n" for n in range(size))
    data, rules, report = file("in.ttl", PREFIXES + records), file("own.n3", PREFIXES + RULE), TMP / "report.json"
    options = ["--canonical", "--count", "--workers", 1, "--report", report]
    done = tessera("reason", data, "--rules", "equality", "--rules", rules, *options)
    scene(done.returncode == 0, done.stderr[-300:])
    return int(json.loads(report.read_text())["load"][0]["work"][0])


few, many = work(1000), work(4000)
check(many < 8 * few, f"1,000 members took {few:,} units of work, and 4,000 took {many:,}")
