#!/usr/bin/env python3
"""Values that do not fit their number, date or time datatype are mapped with status 0.

Promised: "A value must fit its datatype, if that is a number, a boolean, a date or a time", and `01/02/2024` is an error (rml.md).
Happens: -1 is taken as xsd:nonNegativeInteger, 0 as xsd:positiveInteger, 3000000000 as xsd:int, `01/02/2024` as xsd:dateTimeStamp and
xsd:gYearMonth, and pandas' `1950.0` as xsd:gYear. The literals are ill-typed, so filters drop their rows without a word.
Cause: tables/rml/terms.rs:spelling checks only the digits of the derived integers, and has no arm for the other dates and times.
"""

from connectors_rig import CONTROL, mapped, mapping
from rig import check, file, scene

cases = [
    ("nonNegativeInteger", "-1", "1"),
    ("positiveInteger", "0", "1"),
    ("int", "3000000000", "3"),
    ("unsignedByte", "300", "30"),
    ("dateTimeStamp", "01/02/2024", "2024-02-01T00:00:00Z"),
    ("gYearMonth", "01/02/2024", "2024-02"),
    ("gYear", "1950.0", "1950"),
]
taken = []
for datatype, bad, good in cases:
    file("table.csv", f"id,value\n1,{good if CONTROL else bad}\n")
    done, got = mapped(mapping("table.csv", ("value", datatype)))
    scene(done.returncode == 0 or (done.returncode == 2 and not CONTROL), done.stderr)
    taken += [f'"{text}"^^xsd:{datatype}' for _, _, text, _ in got if text == bad]
check(not taken, f"status 0 with {', '.join(taken)}")
