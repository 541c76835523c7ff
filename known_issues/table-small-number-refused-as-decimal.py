#!/usr/bin/env python3
"""A JSON number under 0.0001 that is mapped to xsd:decimal stops the night, with a message about a spelling that the file does not have.

Promised: a value is refused only if it does not fit its datatype (rml.md).
Happens: `{"value": 0.00005}` fits xsd:decimal as it is written, which is FHIR's type for every quantity. The command says
`"5e-5" is no xsd:decimal. Save numbers as 1234.5`, so the sender has nothing to mend. A DOUBLE of Parquet fails alike.
One such measurement refuses the whole release, after any number of good nights.
Cause: tables/xsd.rs:spelling_of prints with {:?}, which takes an exponent below 1e-4 and from 1e16, and rml/terms.rs:spelling then judges that text.
"""

import decimal

import pyarrow
import pyarrow.parquet
from connectors_rig import CONTROL, mapped, mapping
from rig import TMP, check, file

value = "0.0005" if CONTROL else "0.00005"
file("results.json", f'[{{"id": 1, "value": 5.4}}, {{"id": 2, "value": {value}}}]')
pyarrow.parquet.write_table(pyarrow.table({"id": [1, 2], "value": [5.4, float(value)]}), TMP / "results.parquet")
wrong = []
for name, iterator in [("results.json", "$[*]"), ("results.parquet", None)]:
    done, got = mapped(mapping(name, ("value", "decimal"), iterator=iterator))
    if [decimal.Decimal(it[2]) for it in got] != [decimal.Decimal("5.4"), decimal.Decimal(value)]:
        wrong.append(f"status {done.returncode}: {done.stderr.strip().replace(str(TMP), '')}")
check(not wrong, "\n".join(wrong))
