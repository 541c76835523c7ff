"""Queries whose parts are done by many nodes, and their answers over a plain list of triples."""

from collections import Counter
from dataclasses import dataclass

from .data import term


def pairs(triples, predicate):
    wanted = term(predicate)
    return [(s, o) for s, p, o in triples if p == wanted]


def members(triples, kind):
    wanted = term(kind)
    return [s for s, o in pairs(triples, "rdf:type") if o == wanted]


def optional(triples):
    links, typed = Counter(s for s, _ in pairs(triples, ":next")), pairs(triples, "rdf:type")
    return [(sum(links.get(s, 1) for s, _ in typed), sum(links[s] for s, _ in typed))]


def minus(triples):
    linked = {s for s, _ in pairs(triples, ":next")}
    return [(s,) for s in members(triples, ":Step") if s not in linked]


def grouped_join(triples):
    arrivals, counts = Counter(o for _, o in pairs(triples, ":next")), Counter()
    for s, kind in pairs(triples, "rdf:type"):
        counts[kind] += arrivals[s]
    return [(kind, count) for kind, count in counts.items() if count]


def top_ten(triples):
    named = (s for s in members(triples, ":Reached") if s[0] == "<")
    return [(s,) for s in sorted(named, key=lambda iri: iri[1:-1])[-10:]]


def distinct(triples):
    return [(len({s for s, _ in pairs(triples, "rdf:type")}),)]


@dataclass(frozen=True)
class Query:
    text: str
    # From the triples to the rows, with the variables in alphabetical order.
    rows: object
    graph: str = "expanded"

    def parameters(self):
        return {"query": " ".join(term(word) if ":" in word else word for word in self.text.split())}

    def answer(self, triples):
        return "".join(" ".join(map(str, row)) + "\n" for row in self.rows(triples)).encode()


HEAVY_QUERIES = {
    "optional": Query("SELECT (COUNT(*) AS ?a) (COUNT(?t) AS ?b) { ?s rdf:type ?c OPTIONAL { ?s :next ?t } }", optional),
    "minus": Query("SELECT ?s { ?s rdf:type :Step MINUS { ?s :next ?t } }", minus),
    "grouped-join": Query("SELECT ?c (COUNT(*) AS ?n) { ?s :next ?t . ?t rdf:type ?c } GROUP BY ?c", grouped_join),
    "top-ten": Query("SELECT ?s { ?s rdf:type :Reached FILTER isIRI(?s) } ORDER BY DESC(?s) LIMIT 10", top_ten),
    "distinct": Query("SELECT (COUNT(DISTINCT ?s) AS ?n) { ?s rdf:type ?c FILTER(?s != ?c || ?s = ?c) }", distinct),
}
