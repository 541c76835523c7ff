#!/usr/bin/env python3
"""Things that agree on an owl:hasKey of four properties, or equal things with values under `datatypes`, cost the square of their number."""
from rig import *

MEMBERS = 100_000
PREFIXES = "PREFIX : <x:> PREFIX owl: <http://www.w3.org/2002/07/owl#>\n"
cases = {
    "owl-rl": ":Donor owl:hasKey (:site :code :year :kind) .\n" + "".join(f":d{n} a :Donor ; :site :s ; :code :c ; :year :y ; :kind :k .\n" for n in range(MEMBERS)),
    "datatypes": ":age a owl:FunctionalProperty .\n" + "".join(f":d{n} owl:sameAs :d0 ; :age {n} .\n" for n in range(MEMBERS)),
}
for rules, data in cases.items():
    try:
        tessera("reason", file("clique.ttl", PREFIXES + data), "--rules", rules, "--rules", "equality", "--canonical", "--count",
                "--workers", 2, "--memory", "2GiB", timeout=30, env={"TMPDIR": str(TMP)})
    except subprocess.TimeoutExpired:
        check(False, f"under {rules}, a clique of {MEMBERS} has not been closed after 30 s")
