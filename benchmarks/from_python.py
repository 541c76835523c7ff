"""Times OWL 2 RL from Python: python3 benchmarks/from_python.py tessera|owlrl|reasonable file|graph FILE.ttl

Needs `pip install . owlrl reasonable`. With `file` the time is from the file to a closure in the reasoner's own form, and
with `graph` from one rdflib graph to another. Besides the number of triples it prints that of the memberships of named things in
named classes outside OWL's and RDF's vocabulary, on which reasoners with different axiomatic triples should agree.
"""

import sys
import time

import owlrl
import rdflib
import reasonable
import tessera

VOCABULARIES = tuple(map(str, (rdflib.OWL, rdflib.RDF, rdflib.RDFS, rdflib.XSD)))


def with_tessera(data):
    closure = tessera.reason(data, rules=["owl-rl", "owl-rl-restrictions"], imports=False)
    return closure if isinstance(data, str) else closure.to_rdflib()


def with_owlrl(data):
    graph = rdflib.Graph().parse(data) if isinstance(data, str) else data
    owlrl.DeductiveClosure(owlrl.OWLRL_Semantics).expand(graph)
    return graph


def with_reasonable(data):
    reasoner = reasonable.PyReasoner()
    if isinstance(data, str):
        reasoner.load_file(data)
        return reasoner.reason()
    reasoner.from_graph(data)
    graph = rdflib.Graph()
    graph += reasoner.reason()
    return graph


def is_membership(subject, predicate, object):
    are_named = isinstance(subject, rdflib.URIRef) and isinstance(object, rdflib.URIRef)
    return predicate == rdflib.RDF.type and are_named and not str(object).startswith(VOCABULARIES)


def main(reasoner, form, path):
    data = path if form == "file" else rdflib.Graph().parse(path)
    wall, cpu = time.perf_counter(), time.process_time()
    closure = globals()[f"with_{reasoner}"](data)
    wall, cpu = time.perf_counter() - wall, time.process_time() - cpu
    triples = set(closure.to_rdflib() if isinstance(closure, tessera.Closure) else closure)
    memberships = sum(is_membership(*triple) for triple in triples)
    print(f"{reasoner} {form}: {wall:.2f} s, {cpu:.2f} s of CPU, {len(triples)} triples, {memberships} memberships")


if __name__ == "__main__":
    main(*sys.argv[1:])
