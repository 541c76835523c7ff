#!/usr/bin/env python3
"""A damaged Parquet file is mapped with status 0, although its pages have checksums that show the damage.

Promised: a table's values are taken as they are, and a damaged archive is refused (rml.md, formats.md).
Happens: Spark and all other users of parquet-java write a CRC for each page by default, with Snappy, which has no check of its own.
One flipped bit gives a patient another record number. pyarrow's verification refuses the file, and so does tessera for a .csv.gz.
Cause: tables/Cargo.toml builds the parquet crate without its feature `crc`.
"""

import pyarrow
import pyarrow.parquet
from connectors_rig import CONTROL, mapped, mapping
from rig import TMP, check, scene

path = TMP / "person.parquet"
pyarrow.parquet.write_table(
    pyarrow.table({"id": [1], "record": ["R00412"]}), path, write_page_checksum=True, write_statistics=False
)
scene(path.read_bytes().count(b"R00412") == 1, "the value is not where it was expected")
if not CONTROL:
    path.write_bytes(path.read_bytes().replace(b"R00412", b"R00413"))
done, got = mapped(mapping("person.parquet", "record"))
scene(done.returncode == 0 or not CONTROL, done.stderr)
check(done.returncode != 0 or got[0][2] == "R00412", f"status 0, and the record number is {got and got[0][2]}")
