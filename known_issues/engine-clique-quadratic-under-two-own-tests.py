#!/usr/bin/env python3
"""A clique costs more than the square of its members if the rule compares two values of each record, such as from < to.

Promised: a clique costs its members.
Likely cause: skipping_known_pairs (engine/src/plan/template/star.rs) allows only one loose comparison, even if neither links
the two records. So after the merge each of the clique's values is compared with each.
With CONTROL=1 only one of the two records is tested. The clique is the same.
"""

import re

from known_rig import CONTROL
from rig import check, file, scene, tessera

PREFIXES = "@prefix : <x:> . @prefix math: <http://www.w3.org/2000/10/swap/math#> ."
CASES = {
    "a valid period on each side": "?x :from ?a ; :to ?b . ?a math:lessThan ?b ."
    + ("" if CONTROL else " ?y :from ?c ; :to ?d . ?c math:lessThan ?d"),
}


def work(test, size):
    rules = file("own.n3", f"{PREFIXES} {{ ?x :id ?k . ?y :id ?k . {test} }} => {{ ?x = ?y }} .")
    data = file("in.ttl", PREFIXES + "".join(f":r{n} :id 'K' ; :from {n} ; :to {n + 5000} .\n" for n in range(size)))
    done = tessera(
        "reason", data, "--rules", "owl-horst", "--rules", rules, "--count", "--canonical", "--workers", 1, "--plan"
    )
    found = re.search(r"own.n3:\d+ +[\d,]+ +([\d,]+)", done.stderr)
    scene(done.returncode == 0 and found, done.stderr[-300:])
    return int(found[1].replace(",", ""))


costs = {name: [work(case, size) for size in (1000, 2000)] for name, case in CASES.items()}
print(costs)
slow = {name: cost for name, cost in costs.items() if cost[1] > max(3 * cost[0], 500 * 2000)}
check(not slow, f"the work for 1,000 and 2,000 records: {slow}")
