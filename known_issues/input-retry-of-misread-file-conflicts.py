#!/usr/bin/env python3
"""A true retry of a file that release 0.4 misread gets 409.

Expected: the same id with the same bytes is a 200.
Cause: only the hash of the triples is on record. See journal/bugs/input-obo-retry-conflicts-after-upgrade.md.
"""

from rig import Cluster, check

TEXT = "Prefix: : <x:>\nOntology: <x:o>\nDataProperty: :age\n  Range: {}\n"
HEADERS = {"Content-Type": "text/owl-manchester"}
cluster = Cluster(1, workers=1)
# Release 0.4 took `integer` for this name, and not for the datatype.
cluster.raw("PUT", "/batches/ages", TEXT.format(":integer"), headers=HEADERS)
status = cluster.call("PUT", "/batches/ages", TEXT.format("integer"), headers=HEADERS)[0]
check(status == 200, f"the retry got {status}")
