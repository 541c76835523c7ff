#!/usr/bin/env python3
"""Too large a regular expression in the data fails every run if a `NOT` tests it, even where the rest of the rule's body has no match.

Promised (docs/sparql-rl.md): such an expression "is evaluated only where all the body's triple patterns match", so one that is not needed fails nothing.
Meanwhile: delete the triple that has it, which the error quotes. No answer is wrong.
Cause: engine/src/plan/upper/lowering makes of such a `NOT` a relation of all values for which it has a match, apart from the body around it.
"""
from rig import *

rules = file("rules.srl", "RULE { ?y a <x:On> } WHERE { ?x <x:to> ?y NOT { ?x <x:pattern> ?p FILTER(REGEX('b', ?p)) } }")
length = 7 if "control" in sys.argv else 70_000
data = file("data.nt", f'<x:a> <x:to> <x:b> .\n<x:unrelated> <x:pattern> "{"a" * length}" .\n')
scene(tessera("reference", data, "--rules", rules, "--count").stdout.strip() == "3", "the reference does not close it")
done = tessera("reason", data, "--rules", rules, "--count")
check(done.stdout.strip() == "3", f"a pattern that no match needs fails the run: {done.stderr.strip().splitlines()[-1][:90]}")
