#!/usr/bin/env python3
"""`query -o x.csv` writes a source's text so that a spreadsheet takes it for a formula, and there is no way to have it kept as text.

Promised: text stays text (python.md and formats.md say so of frames and Parquet). CSV is the one format of `query -o` that Excel opens.
Happens: the notes `=1+1` and `+49 30 1234` are written bare, so Excel and LibreOffice compute them, or show an error. The text comes from
outside sources, and the file goes to analysts. SPARQL's CSV asks for the bare text, so this needs an option or a format, not another default
over HTTP. The check accepts a file in which such a cell is marked as text, or a command that offers a way to do that.
Cause: cli/commands/query.rs:Destination::copy hands on the node's CSV as it is.
"""

import csv
import re

from connectors_rig import CONTROL
from rig import TMP, Cluster, check, scene, tessera

notes = ["well"] if CONTROL else ["=1+1", "+49 30 1234"]
cluster = Cluster(1)
cluster.put("notes", "".join(f'<e:a> <e:note> "{it}" .\n' for it in notes))
cluster.run()
done = cluster.command("query", "SELECT ?note { ?s <e:note> ?note }", "-o", TMP / "notes.csv")
scene(done.returncode == 0, done.stderr)
bare = [cell for (cell,) in csv.reader(open(TMP / "notes.csv", newline="")) if cell.startswith(("=", "+", "@"))]
has_way = re.search("spreadsheet|excel|xlsx|formula", tessera("query", "--help").stdout, re.IGNORECASE)
check(not bare or has_way, f"a spreadsheet computes the cells {bare}")
