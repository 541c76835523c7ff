#!/usr/bin/env python3
"""A confined token reads from a blank node's label how many anonymous records a hidden graph got in the same file.

Promised (docs/promises.md, 7): the token gets the same answers whatever the other graphs hold.
Cause: blank nodes without a label are numbered by their place in the file. See journal/closing-the-leaks.md.
"""

from confined import GUEST, with_a_study
from rig import check


def label(hidden: int, port: int) -> str:
    c = with_a_study(port)
    text = "<x:hidden> { " + "[] a <x:Case> . " * hidden + "} <x:study> { [] a <x:Summary> }"
    c.put("delivery", text, headers={"Content-Type": "application/trig"})
    c.run()
    c.token = GUEST
    return str(c.select("SELECT ?s { ?s a <x:Summary> }")[0]["s"])


few, many = label(3, 7400), label(17, 7500)
check(few == many, f"with 3 and with 17 hidden cases, the token sees {few} and {many}")
