#!/usr/bin/env python3
"""A target in the older vocabulary is ignored, so triples that were meant for a separate file go into the release.

Promised: tessera "has no functions, targets, lists or views. A mapping that uses any of those is refused" (rml.md).
Happens: YARRRML and RMLMapper write targets as rmlt:logicalTarget, in http://semweb.mmlab.be/ns/rml-target#. A mapping that sends the names to a
private file of their own is taken with status 0, and the names are in the one output with all the rest.
Cause: tables/rml/triples.rs:NAMESPACES lacks that namespace, and properties of other namespaces are passed over.
"""

from connectors_rig import CONTROL, mapped
from rig import check, file

file("person.csv", "id,name\n1,Ann\n")
namespace = "http://w3id.org/rml/" if CONTROL else "http://semweb.mmlab.be/ns/rml-target#"
rules = file(
    "mapping.ttl",
    f"""@prefix rr: <http://www.w3.org/ns/r2rml#> . @prefix rml: <http://semweb.mmlab.be/ns/rml#> .
@prefix ql: <http://semweb.mmlab.be/ns/ql#> . @prefix rmlt: <{namespace}> . @prefix void: <http://rdfs.org/ns/void#> .
<#Private> a rmlt:LogicalTarget ; rmlt:target [ a void:Dataset ; void:dataDump <file:///private/names.nt> ] .
<#Person> rml:logicalSource [ rml:source "person.csv" ; rml:referenceFormulation ql:CSV ] ; rr:subjectMap [ rr:template "e:row/{{id}}" ] ;
  rr:predicateObjectMap [ rr:predicate <e:name> ; rr:objectMap [ rml:reference "name" ; rmlt:logicalTarget <#Private> ] ] .""",
)
done, got = mapped(rules)
check(not got, f"status {done.returncode}, and the output has {got}")
