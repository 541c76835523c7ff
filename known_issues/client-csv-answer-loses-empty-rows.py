#!/usr/bin/env python3
"""In `query -o x.csv`, a row can vanish for those who open the file.

Promised: `query -o` writes the answer in the format that the name says (formats.md).
Happens: in an answer of one column, the empty string is written as an empty line, as is an unbound value. pandas, R and Python's csv
module skip such lines, so a cohort has fewer rows than the query gave. CSV writers quote a lone empty field, as "", for this reason.
Cause: the CSV writer that query/sparql/results/mod.rs uses quotes a field only if it has a quote, a comma or a line end.
"""

import pandas
from connectors_rig import CONTROL
from rig import TMP, Cluster, check, scene

cluster = Cluster(1)
cluster.put("notes", f'<e:a> <e:note> "well" .\n<e:b> <e:note> "{"-" if CONTROL else ""}" .\n')
cluster.run()
done = cluster.command("query", "SELECT ?note { ?s <e:note> ?note }", "-o", TMP / "notes.csv")
scene(done.returncode == 0, done.stderr)
rows = len(pandas.read_csv(TMP / "notes.csv", keep_default_na=False))
check(rows == 2, f"the answer has 2 rows, and pandas finds {rows} in {(TMP / 'notes.csv').read_bytes()}")
