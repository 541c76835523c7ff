#!/usr/bin/env python3
"""A release that differs only in the labels of its blank nodes, or in a repeated line, ends the graph's edits.

Expected: the same graph again changes nothing. Many stores give new labels in each dump.
Cause: the hash that recognises an unchanged release is taken over the rows as they were sent.
"""

from rig import Cluster, check, scene

cluster = Cluster(1, workers=1)
release = '<x:ann> <x:address> _:{} .\n<x:ann> <x:group> "wrong" .\n'
cluster.put("monday?graph=x:lab&replace=true", release.format("b1"))
scene(cluster.update('DELETE DATA { <x:ann> <x:group> "wrong" }')[0] == 200, "the edit was refused")
cluster.put("tuesday?graph=x:lab&replace=true", release.format("b2"))
cluster.run()
check(not cluster.select("ASK { <x:ann> <x:group> ?group }"), "the same graph under other labels undid a deletion")
