#!/usr/bin/env python3
"""In Python, a dataset's `replace` with a `write` token that is not confined replaces a graph outside the dataset.

Promised (P182): a view keeps its scope, or raises.
Cause: the package checks the graph against the dataset's patterns, which only an admin may list.
"""

import rdflib
import tessera
from known_rig import secured
from rig import TESSERA, check

tessera._cluster._executable = lambda: TESSERA
cluster, token = secured(workers=1)
whole = tessera.connect(cluster.url(), token=cluster.token)
whole.create_dataset("study", "x:study")
whole.update("INSERT DATA { GRAPH <x:clinic> { <x:ada> <x:has> <x:gout> } }")
study = tessera.connect(cluster.url(), token=token("lims", "write"), dataset="study")
try:
    study.replace("x:clinic", rdflib.Graph().parse(data="<x:ben> <x:has> <x:flu> ."))
except tessera.InputError:
    pass
check(whole.ask("ASK { <x:ada> <x:has> <x:gout> }"), "a graph outside the dataset has been replaced")
