"""A source of quads. A donor, the link to a visit, and the visit's results each lie in a graph of their own."""

import random

from ..nights import dumps
from ..nights.dumps import Dump, iri

NAME = "registry"
READINGS = 600


def graph_of(entry: list[str]) -> str:
    subject, predicate, _ = entry[0].split(" ")
    if "reading" in subject:
        return f"{NAME}-readings"
    if "visit" in subject:
        return f"{NAME}-visits" if predicate == iri("patient") else f"{NAME}-results"
    return NAME


def has_readings(dump: Dump) -> bool:
    """Every third release lacks that graph."""
    return dump.number % 3 != 2


def entries(dump: Dump) -> list[list[str]]:
    lacking = None if has_readings(dump) else f"{NAME}-readings"
    placed = ((entry, graph_of(entry)) for entry in dump.entries())
    return [[f"{it} {iri(graph)}" for it in entry] for entry, graph in placed if graph != lacking]


def rows(dump: Dump) -> list[str]:
    return [it.replace("~twin", "") for entry in entries(dump) for it in entry]


def files(dump: Dump, count: int, rng: random.Random) -> list[str]:
    shuffled = entries(dump)
    rng.shuffle(shuffled)
    texts = ("".join(f"{it} .\n" for entry in shuffled[n::count] for it in entry) for n in range(count))
    return [dumps.relabelled(text) for text in texts]


def patch(earlier: Dump, later: Dump) -> str:
    old, new = set(rows(earlier)), set(rows(later))
    return "".join(f"{code} {it} .\n" for code, some in (("D", old - new), ("A", new - old)) for it in sorted(some))
