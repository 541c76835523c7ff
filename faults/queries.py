"""The queries that clients ask, and their answers over a plain list of triples."""

from collections import defaultdict
from dataclasses import dataclass

from .data import term


@dataclass(frozen=True)
class Query:
    patterns: tuple
    graph: str = "expanded"
    count: bool = False

    def terms(self):
        return [tuple(map(term, pattern.split())) for pattern in self.patterns]

    def parameters(self):
        select = "(COUNT(*) AS ?n)" if self.count else "*"
        where = " . ".join(" ".join(pattern) for pattern in self.terms())
        graph = {"expanded": {}, "canonical": {"same-as": "canonical"}, "asserted": {"infer": "false"}}[self.graph]
        return {"query": f"SELECT {select} WHERE {{ {where} }}", **graph}

    def answer(self, triples):
        rows = [{}]
        for pattern in self.terms():
            rows = join(rows, matches(pattern, triples))
        return as_lines([{"?n": str(len(rows))}] if self.count else rows)


QUERIES = {
    "batches": Query(("?batch :holds ?end",)),
    "reached": Query(("?step rdf:type :Step",)),
    "places": Query(("?place rdf:type :Reached", "?place :within ?around")),
    "size": Query(("?s ?p ?o",), count=True),
    "equal": Query(("?a owl:sameAs ?b",), count=True),
    "previous": Query(("?s :previous ?o",), graph="canonical"),
    "asserted": Query(("?step rdf:type :Reached",), graph="asserted"),
}


def matches(pattern, triples):
    for i, part in enumerate(pattern):
        if part[0] != "?":
            triples = [triple for triple in triples if triple[i] == part]
    variables = [(i, part) for i, part in enumerate(pattern) if part[0] == "?"]
    return [{name: triple[i] for i, name in variables} for triple in triples]


def join(left, right):
    if left == [{}]:
        return right
    if not left or not right:
        return []
    shared = [name for name in left[0] if name in right[0]]
    index = defaultdict(list)
    for row in right:
        index[tuple(row[name] for name in shared)].append(row)
    return [{**row, **other} for row in left for other in index[tuple(row[name] for name in shared)]]


def as_lines(rows):
    return "".join(" ".join(row[name] for name in sorted(row)) + "\n" for row in rows).encode()


def from_results(results):
    """SPARQL JSON results, in the shape of `Query.answer`."""
    shapes = {"uri": "<{}>", "bnode": "_:{}", "literal": "{}"}
    rows = results["results"]["bindings"]
    return as_lines({name: shapes[cell["type"]].format(cell["value"]) for name, cell in row.items()} for row in rows)
