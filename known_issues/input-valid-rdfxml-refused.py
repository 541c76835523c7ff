#!/usr/bin/env python3
"""Valid RDF/XML is refused: an empty xml:lang, a relative xml:base, and an empty XML literal."""
from rig import *

refused = []
for inner in ['<x:p xml:lang="">a</x:p>', '<x:p rdf:parseType="Literal"/>', '<x:p xml:base="sub/" rdf:resource="o"/>']:
    text = ('<rdf:Description xmlns:rdf="http://www.w3.org/1999/02/22-rdf-syntax-ns#" xmlns:x="x:" xml:base="http://a.example/" '
            f'rdf:about="x:s">{inner}</rdf:Description>')
    if tessera("reason", file("valid.rdf", text)).returncode != 0:
        refused.append(inner)
check(not refused, f"refused: {refused}")
