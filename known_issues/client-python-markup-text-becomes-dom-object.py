#!/usr/bin/env python3
"""In Python's frames, text of the datatypes rdf:XMLLiteral and rdf:HTML is a DOM object, and no string.

Promised: "Answers have IRIs and text as strings" (python.md); only numbers, booleans, dates and times become Python's values.
Happens: a definition written with rdf:parseType="Literal", as the NCI Thesaurus and many SKOS files have them, is
<xml.dom.minidom.Document object at 0x7f...> in the frame, and in whatever `to_csv` writes of it. Two equal texts no longer compare equal.
Cause: python/tessera/_answers.py:_to_value returns whatever rdflib's toPython() makes of any datatype.
"""

import os
import subprocess
import sys

from connectors_rig import CONTROL, XSD
from rig import check, file, scene

program = """
import sys, tessera
frame = tessera.reason(sys.argv[1], "none").query("SELECT ?text { ?s ?p ?text }")
print(frame.to_csv(index=False, header=False).strip())
"""
datatype = XSD + "string" if CONTROL else "http://www.w3.org/1999/02/22-rdf-syntax-ns#XMLLiteral"
data = file("terms.nt", f'<e:water> <e:definition> "H<sub>2</sub>O"^^<{datatype}> .\n')
done = subprocess.run(
    [os.environ.get("TESSERA_PYTHON", sys.executable), "-c", program, data], capture_output=True, text=True
)
scene(done.returncode == 0, done.stderr[-300:])
check(done.stdout.strip() == "H<sub>2</sub>O", f"the frame has {done.stdout.strip()}")
