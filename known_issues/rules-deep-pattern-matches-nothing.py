#!/usr/bin/env python3
"""A regular expression of 300 nested groups matches nothing, with no error."""
from rig import *

data = file("data.nt", f'<x:a> <x:pattern> "{"(" * 300}a{")" * 300}" .\n')
rule = '{ ?s <x:pattern> ?p . "a" <http://www.w3.org/2000/10/swap/string#matches> ?p } => { ?s a <x:Hit> } .'
done = tessera("reason", data, "--rules", file("match.n3", rule))
check(done.returncode != 0 or "<x:Hit>" in done.stdout, "the run succeeds, and the pattern has not matched")
