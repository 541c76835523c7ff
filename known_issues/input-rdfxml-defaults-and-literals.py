#!/usr/bin/env python3
"""RDF/XML is read without the attribute defaults of its DTD, and its XML literals lose their comments. There is no error.

Promised: a version holds exactly what its batches assert. Every XML parser must supply the defaults of the internal DTD (XML 5.1), and
`rdf:parseType="Literal"` gives exclusive canonical XML with comments (RDF/XML 7.2.17).

Cause: oxrdfxml takes only entities from the DOCTYPE, and passes over comments wherever they are.
"""
from rig import *


def read(doctype, body):
    """The triples of a description, or None if the file is refused."""
    content = f"""{doctype}<rdf:RDF xmlns:rdf="http://www.w3.org/1999/02/22-rdf-syntax-ns#" xmlns:e="http://e.example/">
        <rdf:Description rdf:about="http://e.example/s">{body}</rdf:Description></rdf:RDF>"""
    done = tessera("reason", file("a.rdf", content), "--rules", file("none.n3", ""))
    scene(done.returncode in (0, 2), done.stderr)
    return done.stdout.strip() if done.returncode == 0 else None


cases = [
    ('"Gen"@de', read('<!DOCTYPE rdf:RDF [<!ATTLIST e:p xml:lang CDATA "de">]>', "<e:p>Gen</e:p>")),
    ("a<!-- note -->b", read("", '<e:p rdf:parseType="Literal">a<!-- note -->b</e:p>')),
]
wrong = [f"{wanted} is read as {got.split()[2].split('^^')[0]}" for wanted, got in cases if got is not None and wanted not in got]
check(not wrong, "; ".join(wrong))
