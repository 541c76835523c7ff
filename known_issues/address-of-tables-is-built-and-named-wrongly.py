#!/usr/bin/env python3
"""Tables cannot be fetched from an address that has a query, through a redirect, or from a server that compresses Parquet.

Promised: a mapping's relative paths lie in the folder or address that is given after it (rml.md), and an address may have a query (loading.md).
Happens, with status 2 each:
- Under http://HOST/tables/?sig=KEY, as a container with a shared access signature is named, the command asks for /tables/?sig=KEY/person.csv.
  (tables/rml/mapping.rs:Mapping::places joins addresses as paths. It does not escape `#` or `?` in a table's name either.)
- `latest` that redirects to person.parquet or person.csv.gz is read as plain CSV: "it has no column". (cli/remote/web.rs:name_of knows only RDF's endings.)
- Parquet that comes with Content-Encoding: gzip is kept as person.parquet.gz, and is called corrupt. (tables/rml/table.rs:Table::read does not unpack it.)
"""

import gzip
import io

import pyarrow
import pyarrow.parquet
from connectors_rig import CONTROL, mapped, mapping, serve
from rig import TMP, check

pyarrow.parquet.write_table(pyarrow.table({"id": [1], "name": ["Ann"]}), parquet := io.BytesIO())
site = {
    "/tables/person.csv": (200, {}, b"id,name\n1,Ann\n"),
    "/tables/person.parquet": (200, {}, parquet.getvalue()),
    "/tables/latest": (302, {"Location": "/tables/person.parquet"}, b""),
    "/tables/packed.parquet": (200, {"Content-Encoding": "gzip"}, gzip.compress(parquet.getvalue())),
}
address = serve(lambda request: site.get(request.path.split("?")[0], (404, {}, b""))) + "/tables/"
cases = (
    [("person.csv", ""), ("person.parquet", "")]
    if CONTROL
    else [("person.csv", "?sig=KEY"), ("latest", ""), ("packed.parquet", "")]
)
failed = []
for name, query in cases:
    done, got = mapped(mapping(name, "name"), address + query)
    failed += [f"{name}{query}: ...{done.stderr.strip().replace(str(TMP), '')[-170:]}"] * (
        got != [("1", "name", "Ann", "string")]
    )
check(not failed, "\n".join(failed))
