"""Reads pairs of data and shapes from a JSON file, and prints pySHACL's results for each."""

import json
import sys

import pyshacl
from rdflib import SH, Graph


def results(data, shapes):
    _, report, _ = pyshacl.validate(Graph().parse(data=data), shacl_graph=Graph().parse(data=shapes))
    properties = [SH.focusNode, SH.value, SH.sourceShape, SH.sourceConstraintComponent]
    return [
        [term.n3() for it in properties for term in report.objects(result, it)]
        for result in report.objects(None, SH.result)
    ]


with open(sys.argv[1], encoding="utf-8") as cases:
    json.dump([results(*case) for case in json.load(cases)], sys.stdout)
