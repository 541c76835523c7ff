#!/usr/bin/env python3
"""A clique still costs the square of its members if the rule compares values, and some records of its key fail that test.

Promised: a clique costs its members.
Cause: keep_one_row_per_key (engine/src/plan/compile/rewrite.rs) keeps one record for a key before it is known that this passes
the comparison. If it does not, the star merges nothing. And records that stay unmerged are still paired before they are tested.
With CONTROL=1 every record passes, so the clique is larger.
"""

import re

from known_rig import CONTROL
from rig import check, file, scene, tessera

PREFIXES = "@prefix : <x:> . @prefix math: <http://www.w3.org/2000/10/swap/math#> ."
CASES = {
    "the earlier of two, where some have no number": (
        "?x :from ?a . ?y :from ?b . ?a math:lessThan ?b",
        lambda n: "'n/a'",
    ),
}


def work(test, failing, size):
    rules = file("own.n3", f"{PREFIXES} {{ ?x :id ?k . ?y :id ?k . {test} }} => {{ ?x = ?y }} .")
    starts = [n if CONTROL or n % 2 else failing(n) for n in range(size)]
    data = file(
        "in.ttl", PREFIXES + "".join(f":r{n} :id 'K' ; :from {starts[n]} ; :to {n + 5000} .\n" for n in range(size))
    )
    done = tessera(
        "reason", data, "--rules", "owl-horst", "--rules", rules, "--count", "--canonical", "--workers", 1, "--plan"
    )
    found = re.search(r"own.n3:\d+ +[\d,]+ +([\d,]+)", done.stderr)
    scene(done.returncode == 0 and found, done.stderr[-300:])
    return int(found[1].replace(",", ""))


costs = {name: [work(*case, size) for size in (1000, 2000)] for name, case in CASES.items()}
print(costs)
slow = {name: cost for name, cost in costs.items() if cost[1] > max(3 * cost[0], 500 * 2000)}
check(not slow, f"the work for 1,000 and 2,000 records: {slow}")
