#!/usr/bin/env python3
"""A frame drops the time zone of a date, and `to_rdflib` merges tokens that differ only in their spaces."""
import os, sys

if python := os.environ.pop("TESSERA_PYTHON", None):
    os.execv(python, [python, *sys.argv])
from rig import *
import tessera as package

values = '"2020-01-01+05:00"^^xsd:date ; <urn:x:token> "a b"^^xsd:token, "a  b"^^xsd:token'
closure = package.reason(file("values.ttl", f"PREFIX xsd: <http://www.w3.org/2001/XMLSchema#>\n<urn:x:s> <urn:x:day> {values} ."), "equality")
day = closure.query("SELECT ?day { ?s <urn:x:day> ?day }")["day"][0]
kept = len(closure.to_rdflib())
check("05:00" in str(day) and kept == len(closure), f"the date is {day!r}, and the graph has {kept} of {len(closure)} triples")
