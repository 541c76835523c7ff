#!/usr/bin/env python3
"""Notation3 that tessera does not support is read as something else, where it should be refused."""
from rig import *

data = file("data.nt", "<x:a> <x:p> <x:b> .\n")
rules = ["{ ?s <x:p> {} } => { ?s a <x:Hit> } .", "_:b => { <x:a> a <x:Hit> } ."]
accepted = [rule for rule in rules if tessera("reason", data, "--rules", file("rule.n3", rule)).returncode == 0]
check(not accepted, f"these are accepted: {accepted}")
