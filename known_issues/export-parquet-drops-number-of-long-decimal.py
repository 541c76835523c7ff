#!/usr/bin/env python3
"""In a Parquet export, a decimal of more than 38 digits has no `number`, so a sum or a filter on that column silently leaves it out.

Promised: "The object's value is in `integer`, `number`, ... too. `number` has the nearest double of any number" (docs/reference/formats.md; P248).
What happens: 0.1 as Java's `new BigDecimal(0.1)` and Python's `Decimal(0.1)` write it, with 55 digits, gets a null. SPARQL's SUM counts it.
Cause: crates/tables/src/parquet_out/values.rs, `exact`, gives up when the digits overflow an i128, and mod.rs, `push_quad`, takes the
nearest double only of a value that `exact` has read.
CONTROL=1 writes 0.1.
"""

import decimal
import os

import pyarrow.parquet
from rig import TMP, Cluster, check, scene

value = "0.1" if os.environ.get("CONTROL") else str(decimal.Decimal(0.1))
cluster = Cluster(nodes=1, rules=["rdfs"])
cluster.put(
    "doses",
    "".join(
        f'<x:{name}> <x:dose> "{it}"^^<http://www.w3.org/2001/XMLSchema#decimal> .\n'
        for name, it in [("a", value), ("b", "0.5")]
    ),
)
cluster.run()
done = cluster.command("export", "--asserted", "-o", TMP / "all.parquet")
scene(done.returncode == 0, done.stderr)
numbers = {row["subject"]: row["number"] for row in pyarrow.parquet.read_table(TMP / "all.parquet").to_pylist()}
check(numbers == {"x:a": 0.1, "x:b": 0.5}, f"the column number has {numbers}")
