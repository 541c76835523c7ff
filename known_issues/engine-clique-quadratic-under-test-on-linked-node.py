#!/usr/bin/env python3
"""A clique costs its square if its rule has ONE comparison, of values that lie on a linked node. New with 7f684662.

Promised: a clique costs its members. Before that change it did here. The closure is right.
Likely cause: keep_one_row_per_key (engine/src/plan/compile/rewrite.rs) now thins no rows in front of a comparison,
and keeps one for each second term, so a star pairs each record with each linked node.
It shows only at some sizes, so several are tried.
With CONTROL=1 the values lie on the record itself. The clique is the same.
"""

import random
import re

from known_rig import CONTROL
from rig import check, file, scene, tessera

PREFIXES = "@prefix : <x:> . @prefix math: <http://www.w3.org/2000/10/swap/math#> ."
PERIOD = ":p ?a ; :q ?b" if CONTROL else ":v [ :p ?a ; :q ?b ]"
RULE = f"{{ ?x :in ?k . ?y :in ?k . ?x {PERIOD} . ?a math:lessThan ?b }} => {{ ?x = ?y }} ."


def work(size):
    draw = random.Random(1).randrange
    records = "".join(f":r{n} :in :g ; :p {draw(30)} ; :q {draw(30)} ; :v :r{draw(size)} .\n" for n in range(size))
    data, rules = file("in.ttl", PREFIXES + records), file("own.n3", PREFIXES + RULE)
    done = tessera(
        "reason", data, "--rules", "owl-horst", "--rules", rules, "--count", "--canonical", "--workers", 1, "--plan"
    )
    found = re.search(r"own.n3:\d+ +[\d,]+ +([\d,]+)", done.stderr)
    scene(done.returncode == 0 and found, done.stderr[-300:])
    return int(found[1].replace(",", ""))


for size in (2000, 4000, 3000, 5000, 6000):
    cost = work(size)
    print(size, cost)
    check(cost <= 500 * size, f"a clique of {size:,} records took {cost:,} units of work")
