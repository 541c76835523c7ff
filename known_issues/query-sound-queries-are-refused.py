#!/usr/bin/env python3
"""CONSTRUCT and ASK with an aggregate in HAVING, and a search after a path and a `;`, get a 400 that blames sound syntax.

Promised: a query is answered as SPARQL 1.1 would; a search is a triple pattern.
Instead: "unexpected `)`: it cannot follow `*`", and "a search is written ..." for one that is written so.
Cause: spargebra opens a list of aggregates only at SELECT, and crates/query/src/sparql/parse/mend.rs does not make up for it. A path splits the BGP,
so `take_list` in compile/labels.rs does not find the search's list. With CONTROL=1 they have a subquery and a `.` instead.
"""

from known_rig import CONTROL
from rig import Cluster, check

cluster = Cluster(1)
cluster.update('INSERT DATA { <x:a> <x:n> 1, 2 ; <http://www.w3.org/2000/01/rdf-schema#label> "T cell" }')
groups = "{ ?s <x:n> ?n } GROUP BY ?s HAVING(COUNT(*) > 1)"
groups = f"{{ SELECT ?s {groups} }}" if CONTROL else groups
queries = [
    f"ASK {groups}",
    f"CONSTRUCT {{ ?s a <x:Twice> }} {groups}",
    f'SELECT * {{ ?s <x:partOf>* ?whole {". ?s" if CONTROL else ";"} <urn:tessera:search> ("cell" ?label) }}',
]
refused = [
    f"{query}: {done.stderr.splitlines()[0][:70]}"
    for query in queries
    if (done := cluster.command("query", query)).returncode
]
check(not refused, "; ".join(refused))
