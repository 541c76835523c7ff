#!/usr/bin/env python3
"""In Python, `replace` and `withdraw` on a dataset delete data outside it, and `extend` saves where the dataset does not see it.

Expected: a method of a dataset stays within its graphs, or raises.
Needs the package. With CONTROL=1 all calls name the dataset's own graph and batch.

Cause: `Dataset._run` in python/tessera/_cluster.py passes the dataset only to reads and updates, and these methods check nothing.
"""

from contextlib import suppress

import tessera as package
from known_rig import CONTROL
from rig import Cluster, check, file

live = package.connect(Cluster(1, rules=["rdfs"]).url())
for name in ("lab", "clinic", "ward"):
    live.update(f"INSERT DATA {{ GRAPH <x:{name}> {{ <x:{name}> <x:note> 1 }} }}", batch=name)
lab = live.create_dataset("lab", "x:lab")
with suppress(package.InputError):
    lab.withdraw("lab" if CONTROL else "ward")
with suppress(package.InputError):
    lab.replace("x:lab" if CONTROL else "x:clinic", file("new.nt", "<x:a> <x:b> <x:c> .\n"))
with suppress(package.InputError):
    lab.extend(file("more.nt", "<x:more> <x:b> <x:c> .\n"), graph="x:lab" if CONTROL else None)
lost = [name for name in ("clinic", "ward") if not live.ask(f"ASK {{ <x:{name}> <x:note> 1 }}")]
strayed = live.ask("ASK { <x:more> ?p ?o }") and not lab.ask("ASK { <x:more> ?p ?o }")
check(
    not lost and not strayed,
    f"calls on the dataset `lab` deleted the data of {lost}; its extend() wrote outside it: {strayed}",
)
