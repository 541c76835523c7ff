#!/usr/bin/env python3
"""Tables that Spark and DuckDB write with their default settings are refused.

Promised: `map` reads CSV, Parquet, JSON and JSON Lines, and a folder of files. A value is refused if it could mean two things (rml.md).
Happens, with status 2 each:
- JSON Lines under the name .json, which is all that Spark's `write.json` and DuckDB's `COPY TO 'x.json'` give: "trailing characters".
  Spark chooses the names of its parts, and the mapping has no way to say that they are lines. (table.rs:Table::read goes by the ending.)
- The column of `partitionBy` or `PARTITION_BY`, which is in the folders' names: "it has no column". (parquet_in.rs:read)
- Parquet with LZ4: "Disabled feature at compile time". (tables/Cargo.toml)
"""

import duckdb
import pandas
import pyarrow
import pyarrow.parquet
from connectors_rig import CONTROL, mapped, mapping
from rig import TMP, check

duckdb.sql("SET TimeZone = 'UTC'")
lines = "a.jsonl" if CONTROL else "a.json"
duckdb.sql(f"COPY (FROM (VALUES (1, 'x'), (2, 'y')) t(id, v)) TO '{TMP}/{lines}'")
duckdb.sql(
    f"COPY (SELECT 1 id, '2024-01-01 08:00:00+00'::{'TIMESTAMP' if CONTROL else 'TIMESTAMPTZ'} v) TO '{TMP}/b.csv'"
)
days = pandas.to_datetime(pandas.Series(["1950-02-01"]))
pandas.DataFrame({"id": [1], "v": days.dt.date if CONTROL else days}).to_parquet(TMP / "c.parquet")
pyarrow.parquet.write_to_dataset(
    pyarrow.table({"id": [1], "v": [2024]}), TMP / "d", partition_cols=None if CONTROL else ["v"]
)
duckdb.sql(f"COPY (SELECT 1 id, 'x' v) TO '{TMP}/e.parquet' (COMPRESSION {'zstd' if CONTROL else 'lz4'})")
refused = []
for name, column, iterator, rows in [
    (lines, "v", "$", 2),
    ("b.csv", ("v", "dateTime"), None, 1),
    ("c.parquet", ("v", "date"), None, 1),
    ("d", "v", None, 1),
    ("e.parquet", "v", None, 1),
]:
    done, got = mapped(mapping(name, column, iterator=iterator))
    refused += [done.stderr.strip().replace(str(TMP), "")] * (len(got) != rows)
check(not refused, f"{len(refused)} of 5 ordinary tables are refused:\n" + "\n".join(refused))
