#!/usr/bin/env python3
"""JSON numbers are rounded to doubles with status 0, also where the mapping asks for xsd:decimal or makes an IRI of them.

Promised: a table's values are taken as they are (rml.md). The reader means to refuse a number that "is too long to be read exactly".
Happens: the DECIMAL(38,9) 12345678901.123456789, as Spark, BigQuery and PostgreSQL's row_to_json write it, becomes the xsd:decimal
12345678901.123457. The ids 100000000000000000001 and 100000000000000000002 both become <e:row/1e20>, so two things are merged.
Cause: tables/rml/json.rs:Records::push gets an f64 from serde_json. Its guard covers only numbers above 2^63 whose rounded spelling is long.
A correct command keeps the digits, or refuses the file.
"""

import decimal

from connectors_rig import CONTROL, mapped, mapping
from rig import check, file, scene

amount, first = ("1234.123456789", 10**17) if CONTROL else ("12345678901.123456789", 10**20)
wrong = []
for rows in [{1: amount}, {first + 1: "1", first + 2: "2"}]:
    file("table.jsonl", "".join('{"id": %d, "amount": %s}\n' % row for row in rows.items()))  # noqa: UP031
    done, got = mapped(mapping("table.jsonl", ("amount", "decimal"), iterator="$"))
    scene(done.returncode == 0 or (done.returncode == 2 and not CONTROL), done.stderr)
    if done.returncode == 0 and [(it[0], decimal.Decimal(it[2])) for it in got] != [
        (str(key), decimal.Decimal(it)) for key, it in rows.items()
    ]:
        wrong.append(f"{rows} became {[(it[0], it[2]) for it in got]}")
check(not wrong, "status 0, and " + "; ".join(wrong))
