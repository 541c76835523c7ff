#!/usr/bin/env python3
"""Within EXISTS, a UNION branch that matches nothing changes what a MINUS removes, so one pattern both exists and does not.

Meanwhile: within EXISTS or NOT EXISTS, write FILTER NOT EXISTS in place of MINUS.

Promised: a query answers as SPARQL 1.1 would (semantics.md). There are several readings of whether a variable of the tested row counts as
shared by the two sides of a MINUS: never (18.6, substitution), always (SEP-0007), or where both sides bind it themselves. In each of
them a branch without solutions adds nothing to a UNION, so the two patterns below are the same, and the query has no answer. It has one.

Cause: query/src/sparql/compile/conjunction.rs, minus(), takes the variables that are in scope on both sides for shared if they have a value.
One that only the tested row has bound passes for bound by the left side.
"""
from rig import *

cluster = Cluster(1)
cluster.put("data", "<x:s> <x:p> <x:o> .\n")
cluster.run()
scene(cluster.select("SELECT ?s { ?s <x:p> <x:o> }") == [{"s": "x:s"}], "the triple is missing")
plain = "{ ?a <x:p> ?b } MINUS { ?s <x:p> ?c }"
same = "{ ?a <x:p> ?b } UNION { ?s <x:absent> ?b } MINUS { ?s <x:p> ?c }"
rows = cluster.select(f"SELECT ?s {{ ?s <x:p> <x:o> FILTER(EXISTS {{ {plain} }} != EXISTS {{ {same} }}) }}")
check(not rows, f"EXISTS {{ {plain} }} and EXISTS {{ {same} }} differ for {rows}")
