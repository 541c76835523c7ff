#!/usr/bin/env python3
"""The timestamps of Spark's Parquet lose their microseconds and their time zone, with status 0.

Promised: in Parquet, "numbers, booleans, dates and times keep their types" (rml.md).
Happens: Spark 4, Hive and Impala store TIMESTAMP as INT96 by default, and Spark's is an instant in UTC. 09:00:00.123456 becomes
"09:00:00.123" without a Z. So events within one millisecond get one value and, in a template, one IRI, and a join with the same
instants from any other writer matches nothing. `query -o x.parquet` then gives them as local times.
Cause: tables/rml/parquet_in.rs:push. The parquet crate's row API turns INT96 into Field::TimestampMillis, and `zone` needs a logical type.
A correct command keeps the digits, or refuses the column. (The check leaves the zone open, since Impala's INT96 has none.)
"""

import datetime

import pyarrow
import pyarrow.parquet
from connectors_rig import CONTROL, mapped, mapping
from rig import TMP, check, scene

times = [datetime.datetime(2024, 1, 1, 9, 0, 0, micros, datetime.UTC) for micros in (123456, 123999)]
table = pyarrow.table({"id": [1, 2], "at": pyarrow.array(times, pyarrow.timestamp("us", "UTC"))})
pyarrow.parquet.write_table(
    table, TMP / "events.parquet", use_deprecated_int96_timestamps=not CONTROL, store_schema=False
)
back = pyarrow.parquet.read_table(TMP / "events.parquet")["at"].to_pylist()
scene([it.microsecond for it in back] == [123456, 123999], "the file does not have the microseconds")
done, got = mapped(mapping("events.parquet", "at"))
scene(done.returncode == 0 or (done.returncode == 2 and not CONTROL), done.stderr)
values = [it[2] for it in got]
check(
    done.returncode != 0 or [datetime.datetime.fromisoformat(it).microsecond for it in values] == [123456, 123999],
    f"09:00:00.123456Z and 09:00:00.123999Z became {values}, with status 0 and stderr {done.stderr!r}",
)
