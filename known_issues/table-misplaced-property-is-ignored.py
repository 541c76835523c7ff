#!/usr/bin/env python3
"""A property of RML that stands on the wrong node of a mapping is passed over, so other triples come than were meant, with status 0.

Promised: "a part of RML that is not built is an error", since "to pass over any other property ... would give other triples than were meant" (rml/mod.rs, triples.rs).
Happens: in the older vocabulary a source is a string, so whoever is told to "give its source an rml:null" can put that only on the logical source.
It is ignored there, and every missing value becomes the text NULL. A graph on the triples map is ignored too, and its triples go to the default graph.
Cause: tables/rml/triples.rs:Triples::read checks that a property is known, but nothing checks that mapping.rs has used it.
A correct command obeys the property, or refuses the mapping.
"""

from connectors_rig import CONTROL
from rig import TMP, check, file, scene, tessera

file("person.csv", "id,name\n1,NULL\n2,Ann\n")
source = '[ rml:path "person.csv" ; rml:null "NULL" ]' if CONTROL else '"person.csv" ; rml:null "NULL"'
graph = "rml:graph <e:private> ] ;" if CONTROL else "] ; rml:graph <e:private> ;"
rules = file(
    "mapping.ttl",
    f"""@prefix rml: <http://w3id.org/rml/> .
<#Person> rml:logicalSource [ rml:source {source} ; rml:referenceFormulation rml:CSV ] ; rml:subjectMap [ rml:template "e:row/{{id}}" ; {graph}
  rml:predicateObjectMap [ rml:predicate <e:name> ; rml:objectMap [ rml:reference "name" ] ] .""",
)
done = tessera("map", rules, TMP)
scene(done.returncode == 0 or (done.returncode == 2 and not CONTROL), done.stderr)
lines = done.stdout.splitlines()[:-1]
check(
    done.returncode != 0 or lines == ['<e:row/2> <e:name> "Ann" <e:private> .'],
    f"status 0 and stderr {done.stderr!r}, with {lines}",
)
