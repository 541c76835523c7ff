#!/usr/bin/env python3
"""Real data with its instances multiplied: the ontology once, and the rest in renamed copies.

    multiply.py FILE.nt.gz TRIPLES > graph.nt
"""
import gzip
import sys

TYPE = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>"

triples = [line[:-3].split(" ", 2) for line in gzip.open(sys.argv[1], "rt")]
classes = {o for _, p, o in triples if p == TYPE}
instances = {s for s, p, o in triples if p == TYPE and "w3.org/" not in o} - classes - {p for _, p, _ in triples}
about_instances = [triple for triple in triples if triple[0] in instances]
sys.stdout.writelines(f"{s} {p} {o} .\n" for s, p, o in triples)


def renamed(term, copy):
    if term not in instances:
        return term
    return f"{term[:-1]}-{copy}>" if term.startswith("<") else f"{term}-{copy}"


for copy in range(int(sys.argv[2]) // len(about_instances)):
    sys.stdout.writelines(f"{renamed(s, copy)} {p} {renamed(o, copy)} .\n" for s, p, o in about_instances)
