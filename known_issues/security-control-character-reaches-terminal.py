#!/usr/bin/env python3
"""U+009B, which begins a terminal's control sequence, passes from the data to the output of `explain`. So it does in `verify`, `diff` and `batches`."""
from rig import *

cluster = Cluster(1, rules=["rdfs"])
cluster.put("data", '<x:a> <x:p> "\\u009B2J" .\n<x:p> <http://www.w3.org/2000/01/rdf-schema#domain> <x:C> .\n')
cluster.run()
done = cluster.command("explain", "<x:a>", "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>", "<x:C>")
scene(done.returncode == 0, done.stderr)
check("\u009b" not in done.stdout, "the proof has the control character as it is")
