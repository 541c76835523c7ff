#!/usr/bin/env python3
"""Things that agree on the last six properties of an owl:hasKey of seven or more, and are not all equal, cost the square of their number.

If the run ends, its closure is right. Meanwhile: put the property with the most distinct values among the last six.
Cause: in crates/rules/sets/owl-rl-lists.n3 only keys of up to six properties have rules of their own. For longer ones `helper:agrees` lists the pairs.
That rule waits while one clique among them is merged, but the pairs of what stays different are still listed.
"""
from rig import *

MEMBERS, KEY = 1000, [f":k{n}" for n in range(7)]
data = f"PREFIX : <x:> PREFIX owl: <http://www.w3.org/2002/07/owl#>\n:Donor owl:hasKey ({' '.join(KEY)}) .\n"
data += "".join(f":d{n} a :Donor ; {KEY[0]} {n} ; {' ; '.join(f'{key} :same' for key in KEY[1:])} .\n" for n in range(MEMBERS))
report = TMP / "report.json"
done = tessera("reason", file("donors.ttl", data), "--rules", "owl-rl", "--canonical", "--count", "--workers", 2, "--report", report)
scene(done.returncode == 0, done.stderr[-300:])
derived = sum(it["derived"] for it in json.loads(report.read_text())["rounds"])
check(derived < 100 * MEMBERS, f"{MEMBERS} different donors took {derived} derivations")
